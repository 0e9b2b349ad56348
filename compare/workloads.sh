#!/usr/bin/env bash
# Runs the standard workloads, made small enough for one machine, and prints a line for each.
# The runs share the disk, so use this to compare two builds, and not to measure either.
set -euo pipefail

if (($# < 1)); then
	cat >&2 <<END
usage: compare/workloads.sh PROGRAM [NAME...]

PROGRAM is the build whose servers are measured. With 32 cores, all take five minutes.

  GENERATOR  the build that makes the load (default: PROGRAM)
  WORKLOADS  the folder of workloads (default: workloads)
  CORES      FIRST-LAST, of which each run gets eight (default: all)
  OUT        where reports and logs are kept (default: a new temporary folder)
END
	exit 2
fi
PROGRAM=$(realpath "$1")
GENERATOR=$(realpath "${GENERATOR:-$1}")
export PROGRAM GENERATOR
export WORKLOADS=${WORKLOADS:-$(dirname "$0")/../workloads}
export CORES=${CORES:-0-$(($(nproc) - 1))}
export OUT=${OUT:-$(mktemp -d)}
shift
mkdir -p "$OUT"

# A name, a scale, the seconds measured, and a jq filter. The filters halve the hot rates, which a
# scale leaves alone, and bring events forward so that every kind comes once. The longest is first.
plan='
bad-day          0.01 165 light | .events[].at_s /= 2
sleeper          1    100 light | .events[0,1].for_s = 90
big-move         0.01 75  light | .events[].at_s /= 5
three-deaths     0.25 75  light | .clients = 1800
driftline        0.01 65  light
driftline-places 0.01 65  light | .places.count = 200
driftline-five   0.01 65  light | .places.count = 200 | del(.events[1].random)
two-deaths       0.25 65  light | .clients = 1800
scoreboard       0.25 50  .clients = 1800 | .hot[0] |= halved
quarter          0.04 45  light
handover         1    40  light
rollout          1    40  .
three-servers    1    20  .objects = 20000
'

run() {
	local name scale seconds filter first=$((${CORES%-*} + 8 * LANE)) servers
	read -r name scale seconds filter <<<"$1"
	jq 'def halved: with_entries(if .key | endswith("_per_s") then .value /= 2 else . end);
		def light: .hot = [.hot[0] | .objects = 1 | halved];
		.warmup_s = 5 | '"$filter" "$WORKLOADS/$name.json" >"$OUT/$name.workload"
	servers=$(mktemp -d)
	flags=(--secure --server-cores 2 --duration "${seconds}s" --scale "$scale")
	[[ $scale == 1 ]] || flags+=(--set servers=9)
	taskset -c "$first-$((first + 7))" timeout -s INT -k 10 $((seconds + 75)) \
		"$GENERATOR" bench "$OUT/$name.workload" "${flags[@]}" --binary "$PROGRAM" --dir "$servers" \
		--json "$OUT/$name.json" >"$OUT/$name.log" 2>&1 || tail -n 20 "$servers"/*.log >"$OUT/$name.servers.log" 2>&1
	rm -rf "$servers"
	echo "$name: $(tail -n 1 "$OUT/$name.log")" >&2
}
export -f run

names=$(IFS='|' && echo "${*:-[a-z-]+}")
plan=$(grep -E "^($names) " <<<"$plan")
lanes=$(((${CORES#*-} - ${CORES%-*} + 1) / 8))
((lanes > 0)) || { echo "workloads.sh: eight cores are needed" >&2 && exit 1; }
# shellcheck disable=SC2016 # the inner shell expands it
xargs -d '\n' -n 1 -P "$lanes" --process-slot-var LANE bash -c 'run "$1"' run <<<"$plan"

echo "The reports are in $OUT. Latencies are in ms, and CPU and bytes are for an operation."
echo '| workload | p50 | p99 | failed | CPU, µs | bytes between regions | notices kept | verdict |'
echo '| --- | --- | --- | --- | --- | --- | --- | --- |'
cut -d ' ' -f 1 <<<"$plan" | sort | while read -r name; do
	jq -r --arg name "$name" '[.events[]?.drains[]?.kept_notice] as $drains
		| [$name, (.overall.p50_ms, .overall.p99_ms, .overall.failed, .cost.cpu_us_per_operation, .cost.bytes_across_regions_per_operation
				| if . == null then "inf" else round | tostring end),
			"\($drains | map(select(.)) | length) of \($drains | length)", if .verdict.ok then "pass" else "FAIL" end]
		| "| " + join(" | ") + " |"' "$OUT/$name.json" 2>/dev/null || echo "| $name | | | | | | | NO REPORT |"
done
