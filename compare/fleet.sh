#!/usr/bin/env bash
# Runs fleet.json at a share of its size, with the same load and churn for each server, and profiles some servers.
# Usage: compare/fleet.sh THESEUS SHARE SECONDS FOLDER [flags for bench]
# It leaves report.txt, report.json and cpu.pprof in FOLDER.
set -euo pipefail
theseus=$1 share=$2 seconds=$3 out=$4
shift 4
mkdir -p "$out"
disks=$(mktemp -d /dev/shm/fleet.XXXXXX)
trap 'rm -rf "$disks"' EXIT
: >"$out/report.txt"
calc() { awk "BEGIN { print $1 }"; }

"$theseus" bench fleet --scale "$share" --duration "${seconds}s" --dir "$disks" --json "$out/report.json" \
	--set "places.count=$(calc "int(3000 * $share)")" \
	--set "events.0.every_s=$(calc "4 / $share")" --set "events.1.every_s=$(calc "30 / $share")" "$@" >"$out/report.txt" 2>&1 &
bench=$!
while kill -0 "$bench" 2>/dev/null && ! grep -q 'ops/s' "$out/report.txt"; do sleep 0.5; done
for address in $(pgrep -af -- "--data-dir $disks/" | grep -oP -- '--http \K\S+' | shuf -n 16); do
	curl -sf -o "$disks/${address##*:}.pprof" "http://$address/debug/pprof/profile?seconds=$((seconds * 2 / 3))" &
done
status=0
wait "$bench" || status=$?
wait
find "$disks" -maxdepth 1 -name '*.pprof' -size +0 -exec go tool pprof -proto -output "$out/cpu.pprof" {} + 2>/dev/null
exit "$status"
