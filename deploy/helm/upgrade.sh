#!/usr/bin/env bash
# Upgrades one region's release without moving its data. Do one region at a time.
#
#   deploy/helm/upgrade.sh NAMESPACE RELEASE --reuse-values --set image=...
#
# With --together first, it restarts all the region's pods at once, for a release that can't run beside
# the one before. Start it for every region at the same time. The cluster stops until all are done.
set -euo pipefail
together=false
if [ "${1:-}" = --together ]; then together=true && shift; fi
[ $# -ge 2 ] || { echo "usage: $0 [--together] NAMESPACE RELEASE [FLAGS FOR helm upgrade]" >&2; exit 1; }
namespace=$1 release=$2
shift 2
selector="app.kubernetes.io/name=theseus,app.kubernetes.io/instance=$release"
k() { kubectl -n "$namespace" "$@"; }

pods=$(k get pods -l "$selector" -o name)

# While a shard is short of a copy, as beside a dark region, a restart can cost it its majority. A pod
# that has lost its witness then doesn't vote again until every other member is back.
# shellcheck disable=SC2016 # the pod's shell expands it
whole='scheme=https; [ "${THESEUS_INSECURE:-}" != true ] || scheme=http
wget -q -T 10 -O /dev/null --no-check-certificate "$scheme://127.0.0.1:7480/readyz?whole=now"'
all_copies() {
	local running
	running=$(k get pods -l "$selector" -o name) || return
	for pod in $running; do
		k exec "$pod" -- sh -c "$whole" || {
			echo "$pod doesn't report that every shard has all its copies; see 'theseus status'." >&2
			return 1
		}
	done
}
if $together; then # another region may have stopped already, so the copies can't be counted
	[ -n "$(k get "statefulset/$release" -o 'jsonpath={.spec.volumeClaimTemplates}')" ] || {
		echo "these pods have no volumes, so their data would go with them; restore a backup into a new cluster instead. Nothing was changed." >&2
		exit 1
	}
else
	all_copies || { echo "Nothing was changed." >&2; exit 1; }
fi

count=$(($(wc -l <<<"$pods")))
minutes=$((5 * count))
mark=$(($(date +%s) + 2 * 60 * minutes)) # each pod may also wait five minutes for all copies

# While it is marked, a pod that is stopped keeps its shards instead of draining.
trap 'k annotate pods -l "$selector" theseus/restart-until-' EXIT
k annotate pods -l "$selector" --overwrite "theseus/restart-until=$mark"
for pod in $pods; do
	k exec "$pod" -- timeout 120 sh -c "until grep -q $mark /etc/theseus/pod/restart-until; do sleep 1; done"
done

# Kubernetes replaces only the pods from that number up.
allow_from() { k patch "statefulset/$release" -p "{\"spec\":{\"updateStrategy\":{\"rollingUpdate\":{\"partition\":$1}}}}"; }
await_rollout() { k rollout status "statefulset/$release" --timeout "${minutes}m"; }

$together || allow_from "$count"
helm upgrade -n "$namespace" "$release" "$(dirname "$0")/theseus" "$@" || {
	$together || echo "Until this script has run to its end, 'helm upgrade' by itself replaces no pod." >&2
	exit 1
}
if $together; then
	allow_from 0 # in case an earlier run stopped partway
	k delete pods -l "$selector"
	await_rollout
	exit
fi
for ((next = count - 1; next >= 0; next--)); do
	for ((tries = 0; ; tries++)); do
		! all_copies || break
		[ "$tries" -lt 60 ] || { echo "Stopped before pod $release-$next. Run this again to go on." >&2; exit 4; }
		sleep 5
	done
	allow_from "$next"
	await_rollout
done
