def r: if . then round else . end;
def by($k; f): [.latencies | map(select(.class | f)) | group_by(.region)[] | map(.[$k]) | if all then max | round else null end];
def who: [.failed, (.slowest_success_ms | r)];
(input_filename | sub(".*/"; "") | rtrimstr(".1.json")) as $n
| {of: $n, ok: .verdict.ok} + if .overall then
{p50: by("p50_ms"; . != "all"), p99: by("p99_ms"; . != "all"), all: .overall.p99_ms, failed: .overall.failed, per_s: (.succeeded_per_s | r),
cpu: (.cost.cpu_us_per_operation | r), bytes: (.cost.across_regions_over_two_copies * 100 | round / 100), late: (.generators.late_p99_ms | r), stall: (.longest_stall.ms | r)}
+ ([.events[]?.drains[]?] | if . == [] then {} else {kept: [(map(select(.kept_notice)) | length), length], drain_ms: (map(.seconds * 1000) | max | r)} end)
+ ([.events[]? | select(.death or ($n | test("killed")))][0] | if . then {others: (.other_clients | who), own: (.clients_of_its_servers | who), victim: .servers, votes_s: .votes_restored_after_s, copies_s: .copies_restored_after_s} else {} end)
+ if .counters then {add50: by("p50_ms"; . == "add"), add99: by("p99_ms"; . == "add"), swap99: by("p99_ms"; . == "swap"), write99: by("p99_ms"; . == "write"), counters, false_alarms: .cost.false_alarms} else {} end
else {} end
