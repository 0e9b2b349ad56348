#!/usr/bin/env bash
# Compares this build, the baseline (commit 4202402) and etcd in alternating runs.
set -euo pipefail

usage() {
	cat >&2 <<END
usage: compare/run.sh [OPTION...] ROW...

A row is a name from workloads/targets (such as hot-small), calm-handover,
calm-driftline, clock-ahead, clock-behind, the path of a workload, or ladder.
"all" is every one but ladder.

  -n RUNS      runs of each system for each row (default 3)
  -d DURATION  measure for this long, such as 10s (default: as the file says)
  -s SYSTEMS   any of "current baseline etcd" (default: all three)
  -b REVISION  what to build as the baseline (default: 4202402, the two-phase version)
  -p DIR       keep the programs here, as current, baseline and etcd, and build
               only those that are missing
  -o DIR       where reports go (default compare/results). Runs that are
               already there are kept, so a series can be resumed or extended
  -c FIRST-LAST  the cores to use (default: all). Each server gets two from the
               start, and the load generator the rest
  -r RATES     the ladder's rungs, in operations a second
  -x KEY=VALUE change a key of every workload; may be repeated
END
	exit 2
}

here=$(cd "$(dirname "$0")" && pwd)
repo=$(dirname "$here")
runs=3 systems="current baseline etcd" baseline=4202402 out=$here/results cores=0-$(($(nproc) - 1))
rates="2500 5000 7500 10000 12500 15000 20000 25000 30000 40000 50000 65000 80000"
changes=()
while getopts n:d:s:b:p:o:c:r:x: option; do
	case $option in
	n) runs=$OPTARG ;;
	d) changes+=(--duration "$OPTARG") ;;
	s) systems=$OPTARG ;;
	b) baseline=$OPTARG ;;
	p) programs=$(realpath -m "$OPTARG") ;;
	o) out=$OPTARG ;;
	c) cores=$OPTARG ;;
	r) rates=$OPTARG ;;
	x) changes+=(--set "$OPTARG") ;;
	*) usage ;;
	esac
done
shift $((OPTIND - 1))

die() {
	echo "run.sh: $*" >&2
	exit 1
}

# describe sets a row's workload file, its flags, and how many servers it has at most.
describe() {
	flags=() servers='' clock_error=0s
	case $1 in
	calm-handover) file=$repo/workloads/handover.json flags=(--calm) servers=9 ;;
	calm-driftline) file=$repo/workloads/driftline.json flags=(--calm --scale 0.1) servers=6 ;;
	clock-ahead) file=$repo/workloads/targets/warm-20.json clock_error=5s ;;
	clock-behind) file=$repo/workloads/targets/warm-20.json clock_error=-5s ;;
	ladder) file=$repo/workloads/targets/mix.json ;;
	*.json) file=$1 ;;
	*) file=$repo/workloads/targets/$1.json ;;
	esac
	[[ -f $file ]] || die "there is no row $1"
	# Servers that are being replaced overlap their replacements.
	: "${servers:=$(jq '.servers + if any(.events[]?; .do == "replace" or .do == "add") then 4 else 0 end' "$file")}"
	((${cores%-*} + 2 * servers < ${cores#*-})) || die "$1 needs $((2 * servers + 2)) cores, and has $cores"
}

build() {
	[[ ! -x $programs/$1 ]] || return 0
	case $1 in
	current) go build -C "$repo" -o "$programs/current" ./cmd/theseus ;;
	etcd)
		# A scratch go.mod can follow the parent's dependencies when they have moved on.
		cp "$here"/etcd/go.{mod,sum} "$work"
		go build -C "$here/etcd" -mod=mod -modfile "$work/go.mod" -o "$programs/etcd" .
		;;
	baseline)
		git -C "$repo" rev-parse --quiet --verify "$baseline^{commit}" >/dev/null || die "there is no revision $baseline; see -b and -s"
		mkdir "$work/source"
		git -C "$repo" archive "$baseline" | tar -x -C "$work/source"
		go build -C "$work/source" -o "$programs/baseline" ./cmd/theseus
		;;
	*) die "there is no system $1" ;;
	esac
}

# measure LABEL SYSTEM RUN [FLAG...] does one run of the row last described. A run
# that fails is a result too, so it leaves a report that says so.
measure() {
	local stem=$out/$1.$2.$3 program=$programs/$2 first=${cores%-*} pairs='' i
	shift 3
	[[ ! -f $stem.json ]] || return 0
	for ((i = first; i < first + 2 * servers; i += 2)); do pairs+="$i,$((i + 1)) "; done
	PIN_CORES=$pairs PIN_LOCKS=$work PIN_PROGRAM=$program PIN_CLOCK_ERROR=$clock_error taskset -c "$i-${cores#*-}" \
		"$program" bench "$file" "${flags[@]}" "${changes[@]}" "$@" \
		--binary "$here/pin.sh" --dir "$work/servers" --json "$stem.json" >"$stem.log" 2>&1 || true
	echo "$(basename "$stem"): $(tail -n 1 "$stem.log")" >&2
	[[ -f $stem.json ]] || echo '{"verdict": {"ok": false}}' >"$stem.json"
	jq -e .verdict.ok "$stem.json" >/dev/null || tail -n 40 "$work"/servers/*.log >>"$stem.log" 2>&1 || true
	rm -rf "$work/servers"
}

# alternate LABEL SYSTEMS [FLAG...]
alternate() {
	local run system
	for run in $(seq "$runs"); do
		for system in $2; do measure "$1" "$system" "$run" "${@:3}"; done
	done
}

reports() { jq -nr -L "$here" "include \"tables\"; [inputs | named] | $1" "${@:2}"; }

# ladder raises the rate for each system until most of its runs miss.
ladder() {
	local climbing=$systems rate system still
	alternate ladder-light "$systems"
	for rate in $rates; do
		alternate "ladder-$rate" "$climbing" --set "ops_per_s=$rate"
		still=''
		for system in $climbing; do
			if [[ $(reports 'rungs[-1].held' "$out"/ladder-{light,"$rate"}."$system".*.json) == true ]]; then still+="$system "; fi
		done
		climbing=$still
	done
}

trap 'exit 130' INT TERM
(($#)) || usage
for tool in go jq taskset flock; do command -v $tool >/dev/null || die "$tool is needed"; done
# shellcheck disable=SC2046 # the names have no spaces
[[ $* != all ]] || set -- calm-handover calm-driftline clock-ahead clock-behind $(basename -s .json $(grep -L swaps_per_s "$repo"/workloads/targets/*.json))
for row; do describe "$row"; done
mkdir -p "$out"
work=$(mktemp -d) # set TMPDIR to choose the disk
trap 'rm -rf "$work"' EXIT
: "${programs:=$work}"
for system in $systems; do build "$system"; done
for row; do
	describe "$row"
	if [[ $row == ladder ]]; then ladder; else alternate "$(basename "$row" .json)" "$systems"; fi
done
reports tables "$out"/*.json | tee "$out/tables.md"
