# shellcheck shell=bash disable=SC2317 # await calls the functions
# shellcheck disable=SC2094 # "status" is a verb as well as a file
# sick_linux_test.go runs this in an empty folder and a network of its own. It exits 3 if status is wrong.
set -u
ip link set lo up || exit 2
trap '{ kill -9 $(jobs -p); wait; } 2>/dev/null' EXIT
await() { for _ in $(seq 150); do "${@:2}" >/dev/null 2>&1 && return; sleep 0.2; done; echo "FAIL: waited in vain for ${*:2}"; "$THESEUS" status; exit "$1"; }
listed() { [ "$("$THESEUS" status | grep -c " $1 ")" = "$2" ]; }
exits() { "${@:2}"; [ $? = "$1" ]; }
ready() { [ "$(curl -s -o /dev/null -w '%{http_code}' http://127.0.0.1:7481/readyz)" = "$1" ]; }

# The first server takes the operator's calls at a second port, which the firewall leaves open.
nft 'add table inet way; add chain inet way out { type nat hook output priority 0; }; add rule inet way out tcp dport 7400 redirect to 7401' || exit 2
export THESEUS_ADDR=127.0.0.1:7400
for n in 1 2 3; do
	"$THESEUS" server --data-dir $n --region r$n --listen 127.0.0.1:740$n --http 127.0.0.1:748$n --join 127.0.0.1:7401 >$n.log 2>&1 &
done
await 2 listed waiting 3
"$THESEUS" init --shards 8 >/dev/null || exit 2
await 2 "$THESEUS" put ball 3,4
await 2 ready 200

nft 'add table inet cut; add chain inet cut out { type filter hook output priority -200; }; add rule inet cut out tcp dport 7401-7403 drop' || exit 2
await 3 exits 8 "$THESEUS" status
await 3 ready 503
for _ in 1 2 3 4; do # for longer than gossip takes to give a server up
	! "$THESEUS" get ball --timeout 2s >/dev/null 2>&1 || exit 2
	exits 8 "$THESEUS" status >said || { echo "FAIL: reads fail, and status says:"; cat said; exit 3; }
done
nft delete table inet cut
await 3 "$THESEUS" status
await 3 ready 200
