# shellcheck shell=bash disable=SC2317 # await calls the functions
# firewall_linux_test.go runs this in an empty folder and a network of its own.
# It exits 0 if the cluster heals, and 3 if it doesn't.
set -u
ip link set lo up || exit 2
servers=() others=()
trap '{ kill -9 "${others[@]}" "${servers[@]}"; wait; } 2>/dev/null' EXIT
for each in 7401:a 7402:b 7403:c; do
	"$THESEUS" server --data-dir "${each#*:}" --region "${each#*:}" --listen "127.0.0.1:${each%:*}" --http "127.0.0.1:1${each%:*}" \
		--join 127.0.0.1:7401,127.0.0.1:7402,127.0.0.1:7403 >"${each#*:}.log" 2>&1 &
	servers+=($!)
done
await() { for _ in $(seq 100); do "$@" >/dev/null 2>&1 && return; sleep 0.2; done; echo "setting up failed: $*"; exit 2; }
met() { [ "$("$THESEUS" status --addr 127.0.0.1:7401 | grep -c ' waiting ')" = 3 ]; }
await met
"$THESEUS" init --addr 127.0.0.1:7401 --shards 8 >/dev/null || exit 2

if [ "${1:-}" != calm ]; then
	echo "each server stands still for 150 ms every 2 s, as on a busy machine"
	for pid in "${servers[@]}"; do
		(while sleep 2 && kill -STOP "$pid"; do sleep 0.15; kill -CONT "$pid"; done) 2>/dev/null &
		others+=($!)
		sleep 0.6
	done
fi
"$THESEUS" put --addr 127.0.0.1:7401 ball 3,4 >/dev/null || exit 2
for port in 17401 17402 17403; do # each server has 20 reads a second
	(while sleep 0.05; do curl --noproxy "*" -sm 1 "http://127.0.0.1:$port/v1/objects/ball" & done) >/dev/null 2>&1 &
	others+=($!)
done
sleep 3

ports=$(ss -Htn state established '( dport >= 7401 and dport <= 7403 )' | awk '{ sub(/.*:/, "", $3); print $3 }' | sort -u | paste -sd,)
echo "a firewall forgets the open connections, and drops their packets. New connections and UDP work"
nft "add table inet fault; add chain inet fault in { type filter hook input priority 0; }
	add rule inet fault in tcp sport { $ports } drop; add rule inet fault in tcp dport { $ports } drop" || exit 2
began=$SECONDS
while [ $((SECONDS - began)) -lt "60" ]; do
	if answer=$("$THESEUS" get --addr 127.0.0.1:7401 ball 2>&1); then
		echo "after $((SECONDS - began)) s a get returned $answer"
		exit 0
	fi
done
"$THESEUS" status --addr 127.0.0.1:7401
echo "FAIL: after $((SECONDS - began)) s, every get has said: $answer"
exit 3
