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
if $together; then # another region may have stopped already, so the copies can't be counted
	[ -n "$(k get "statefulset/$release" -o 'jsonpath={.spec.volumeClaimTemplates}')" ] || {
		echo "these pods have no volumes, so their data would go with them; restore a backup into a new cluster instead. Nothing was changed." >&2
		exit 1
	}
else
	for pod in $pods; do
		k exec "$pod" -- sh -c "$whole" || {
			echo "$pod doesn't report that every shard has all its copies; see 'theseus status'. Nothing was changed." >&2
			exit 1
		}
	done
fi

minutes=$((5 * $(wc -l <<<"$pods")))
mark=$(($(date +%s) + 60 * minutes))

# While it is marked, a pod that is stopped keeps its shards instead of draining.
trap 'k annotate pods -l "$selector" theseus/restart-until-' EXIT
k annotate pods -l "$selector" --overwrite "theseus/restart-until=$mark"
for pod in $pods; do
	k exec "$pod" -- timeout 120 sh -c "until grep -q $mark /etc/theseus/pod/restart-until; do sleep 1; done"
done

helm upgrade -n "$namespace" "$release" "$(dirname "$0")/theseus" "$@"
if $together; then k delete pods -l "$selector"; fi
k rollout status "statefulset/$release" --timeout "${minutes}m"
