# shellcheck shell=bash disable=SC2317 # await calls the functions
# shellcheck disable=SC2015 # either failure is meant
# sick_linux_test.go runs this in an empty folder and a network of its own. It exits 3 if a call fails, or the server stays.
set -u
[ -n "${OWN_PROC:-}" ] || OWN_PROC=1 exec unshare --mount-proc bash "$0" # so that nsenter finds a process by its id here
ip link set lo up || exit 2
trap '{ kill -9 $(jobs -p); wait; } 2>/dev/null' EXIT
await() { for _ in $(seq 100); do "$@" >/dev/null 2>&1 && return; sleep 0.2; done; echo "setting up failed: $*"; exit 2; }
says() { "$THESEUS" status | grep -q "$1"; }
listed() { [ "$("$THESEUS" status | grep -c " $1 ")" = "$2" ]; }

# The last server has a network of its own, at the end of a cable.
unshare --net sleep infinity &
far=$!
apart() { [ "$(readlink "/proc/self/ns/net")" != "$(readlink "/proc/$far/ns/net")" ]; }
await apart
there() { nsenter --target $far --net "$@"; }
ip link add here type veth peer name there netns $far && ip addr add 10.0.0.1/24 dev here && ip link set here up || exit 2
there sh -c 'ip addr add 10.0.0.2/24 dev there && ip link set there up && ip link set lo up' || exit 2
export THESEUS_ADDR=10.0.0.1:7401
for each in 7401:a 7402:b 7403:c; do
	"$THESEUS" server --insecure --data-dir "${each#*:}" --region "${each#*:}" --listen "10.0.0.1:${each%:*}" --join $THESEUS_ADDR >"${each#*:}.log" 2>&1 &
done
nsenter --target $far --net "$THESEUS" server --insecure --data-dir far --region b --listen 10.0.0.2:7401 --join $THESEUS_ADDR >far.log 2>&1 &
await listed waiting 4
"$THESEUS" init --shards 16 >/dev/null || exit 2
await says "The data is safe. Settled"

there nft 'add table inet fault; add chain inet fault in { type filter hook input priority 0; }; add chain inet fault out { type filter hook output priority 0; }
	add rule inet fault in meta length gt 1400 drop; add rule inet fault out meta length gt 1400 drop' || exit 2
for ((n = 0, end = SECONDS + 60; SECONDS < end; n++)); do
	value=$(printf '%04000d' $n)
	if ! "$THESEUS" put "k$((n % 16))" "$value" >/dev/null || [ "$("$THESEUS" get "k$((n % 16))")" != "$value" ]; then
		echo "FAIL: call $n"
		"$THESEUS" status
		exit 3
	fi
	says "10.0.0.2:7401 is sick: link drops large packets. It holds no shard" && exit 0
done
echo "FAIL: the server is still there"
"$THESEUS" status
exit 3
