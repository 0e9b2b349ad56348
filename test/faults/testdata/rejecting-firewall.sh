# shellcheck shell=bash disable=SC2317 # await calls the functions
# firewall_linux_test.go runs this in an empty folder and a network of its own.
# It exits 0 if the cluster heals, and 3 if it doesn't.
set -u
ip link set lo up || exit 2
declare -A pid
trap '{ kill -9 "${pid[@]}"; wait; } 2>/dev/null' EXIT
serve() { # every server joins by the first one's address
	"$THESEUS" server --data-dir "$1" --region "$2" --listen "127.0.0.1:$1" --join 127.0.0.1:7401 >"$1.log" 2>&1 &
	pid[$1]=$!
}
await() { for _ in $(seq 100); do "$@" >/dev/null 2>&1 && return; sleep 0.2; done; echo "setting up failed: $*"; exit 2; }
listed() { [ "$("$THESEUS" status --addr 127.0.0.1:7401 | grep -c " $1 ")" = "$2" ]; }

serve 7401 a; serve 7402 b; serve 7403 c
await listed waiting 3
"$THESEUS" init --addr 127.0.0.1:7401 --shards 8 >/dev/null || exit 2
await "$THESEUS" put --addr 127.0.0.1:7402 ball 3,4
echo "replacing the first server"
serve 7404 a
await listed live 4
kill "${pid[7401]}"; wait "${pid[7401]}" || exit 2
await "$THESEUS" get --addr 127.0.0.1:7402 ball

echo "a firewall answers every packet with '${1:-reject}', for 12 s"
nft "add table inet fault; add chain inet fault in { type filter hook input priority 0; }
	add rule inet fault in meta l4proto { tcp, udp } ${1:-reject}" || exit 2
sleep 12
nft delete table inet fault
healed=$SECONDS
while [ $((SECONDS - healed)) -lt 45 ]; do
	if answer=$("$THESEUS" get --addr 127.0.0.1:7402 ball 2>&1); then
		echo "$((SECONDS - healed)) s after the firewall was removed, a get returned $answer"
		exit 0
	fi
done
"$THESEUS" status --addr 127.0.0.1:7402
kill -0 "${pid[7402]}" "${pid[7403]}" "${pid[7404]}" && echo "All three servers are running, at their old addresses."
echo "FAIL: $((SECONDS - healed)) s after the firewall was removed, a get still says: $answer"
exit 3
