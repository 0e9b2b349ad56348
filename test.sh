#!/usr/bin/env bash
# usage: ./test.sh [tests|lint|race|all|long|open [PATTERN]|full [PATTERN]]
#
#   tests  (the default) unit tests, the simulator, and faults on real clusters, but for a few slow tests
#   lint   gofmt, go vet, staticcheck, a build for macOS, the Helm chart, and compare/etcd
#   race   the race detector, in tests and in real servers; needs a C compiler
#   all    those three, with the slow tests
#   long   the tests' -full and -long forms; needs Linux, root and at least 16 cores
#   open   the tests of docs/known-issues.md, to see which bugs still show; needs Linux and root
#   full   all, long and open, side by side if there are 24 cores; what CI runs. A pattern picks jobs by name
#
# Only Go is required. Tests that use Node, Mono, Chromium, curl, redis-cli, redis-py, promtool or Spin
# are skipped without them; .ci/run installs them. With Node, they fetch npm packages.
set -uo pipefail
cd "$(dirname "$0")" || exit

failed=() skip=

# A test that lacks a program or a real disk says so in this file. In CI it fails instead.
THESEUS_SKIPPED=$(mktemp) && export THESEUS_SKIPPED
trap 'rm -f "$THESEUS_SKIPPED"' EXIT

step() {
	local name=$1 began=$SECONDS
	shift
	echo "== $name"
	"$@" || failed+=("$name")
	echo "== $name: $((SECONDS - began)) s"
}

# Nothing is cached, as go test can't see the source of the programs that tests build.
run() { go test -count=1 -timeout="${limit:-20m}" ${skip:+-skip "$skip"} "$@"; }

# apart COMMAND... gives a test mounts of its own. Otherwise a namespace that is made beside it would
# copy its volumes, and keep them alive after it has cut their power.
apart() { if unshare --mount true 2>/dev/null; then unshare --mount --propagation private "$@"; else "$@"; fi; }

# packages yes|no lists the packages that have tests, with or without real clusters.
packages() {
	go list -f '{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}} {{.TestImports}} {{.XTestImports}}{{end}}' ./... |
		awk -v want="$1" '(/\/clustertest/ || $1 ~ /\/test\// ? "yes" : "no") == want { print $1 }'
}

# Real servers that are kept waiting suspect each other. So clusters run after the
# unit tests, a package at a time and four at once. The limits don't grow with the
# machine, since a virtual one may have far fewer cores than it shows.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
all_cpus=()
# shellcheck disable=SC2207
for range in $(taskset -pc $$ 2>/dev/null | sed 's/.*: //; s/,/ /g'); do all_cpus+=($(seq "${range%-*}" "${range#*-}")); done
export GOMAXPROCS=${GOMAXPROCS:-$((cores < 8 ? cores : 8))}
units=(-p=3)
clusters=(-p=1 -parallel=4)
patient=(./test/faults ./test/outside) # these mostly wait, so they run together
computing='/(internal/lab/sim|internal/core/placement|spec)(/|$)'
one_goroutine='/internal/(lab/sim|core)(/|$)'

# The simulator, Spin and placement only compute, and have no deadlines. They run
# at the lowest priority, in the time that the other tests spend waiting.
# shellcheck disable=SC2046 # import paths have no spaces
tests() {
	local log background
	log=$(mktemp)
	set -m # a process group of its own, so that Ctrl-C can end all of it
	nice -n 19 go test -count=1 -timeout=60m ${skip:+-skip "$skip"} $(packages no | grep -E "$computing") >"$log" 2>&1 </dev/null &
	background=$!
	set +m
	trap 'kill -- -$background; exit 130' INT TERM
	step "unit tests" run "${units[@]}" $(packages no | grep -Ev "$computing")
	step "real clusters" run "${clusters[@]}" $(packages yes | grep -vxF "$(go list "${patient[@]}")")
	step "faults on real clusters" run -p=2 -parallel=4 "${patient[@]}"
	step "the rest of the simulator, Spin and placement" wait $background
	trap - INT TERM
	cat "$log" && rm "$log"
}

# The default leaves these out, so that it takes about 15 minutes on two cores. CI runs them.
slow=(
	'Test.*BugsAreCaught.*'                                   # the simulator's planted bugs
	TestEveryEventOnOneMachine TestTwoRunsOnSeveralMachines   # the benchmark itself
	TestPages TestAnOperatorsDay                              # the web pages, and docs/operating.md
	TestRouting TestClientsKeepGoingStraightToTheHoldersThroughChurn
	TestThreeTimesCapacityIsRefusedAndThenForgotten
)

quick() {
	skip="^($(IFS='|'; echo "${slow[*]}"))\$" tests
	echo "Left to './test.sh all': ${slow[*]}"
}

lint() {
	step "lint" test/lint/run
	step "the chart" go -C deploy/helm test -count=1 .
}

# A test that is built with -race builds its servers so, and fails on a report in their logs.
# shellcheck disable=SC2046
race_units() { run -race -short "${units[@]}" $(packages no | grep -Ev "$one_goroutine"); }

race_clusters() { run -race "${clusters[@]}" ./test/e2e; }

race() {
	step "unit tests, racing" race_units
	step "real clusters, racing" race_clusters
}

# taking FLAG lists the packages whose tests have that flag.
taking() {
	go list -f '{{.Dir}}' ./... | while read -r dir; do
		if grep -qs "flag.Bool(\"$1\"" "$dir"/*_test.go; then echo ".${dir#"$PWD"}"; fi
	done
}

# These measure a cluster's capacity and then exceed it, so little else may run beside them.
alone='ThreeTimesCapacity|HiccupsAtHighLoad'

# The oldest build with the present formats, from which a cluster may be upgraded.
oldest=6b596a3

long_faults() { limit=60m step "faults, -full" run -parallel=4 ./test/faults -skip "$alone" -full; }

long_overload() { GOMAXPROCS=$cores limit=60m step "overload, -full" run ./test/faults -run "$alone" -full; }

long_others() {
	local package
	for package in $(taking full | grep -vx ./test/faults); do
		limit=60m step "$package, -full" run -parallel=4 "$package" -full
	done
}

upgrade() (
	old=$(mktemp -d) && trap 'rm -rf "$old"' EXIT &&
		git archive "$oldest" | tar -x -C "$old" && go build -C "$old" -o theseus ./cmd/theseus &&
		run ./test/outside -run Upgrade -seeds 2 -from "$old/theseus"
)

# This builds sdk/typescript, as other tests may be doing, so it runs in a copy of the tree.
outside() (
	copy=$(mktemp -d) && trap 'rm -rf "$copy"' EXIT &&
		git ls-files -z --cached --others --exclude-standard | tar -c --null -T - | tar -x -C "$copy" &&
		cd "$copy" && run ./test/outside -long -typescript -seeds 2
)

release() (
	out=$(mktemp -d) && trap 'rm -rf "$out"' EXIT && deploy/release.sh 1.2.3 "$out" && cd "$out" && sha256sum --quiet -c SHA256SUMS &&
		tar -xzf "theseus-1.2.3-linux-$(go env GOARCH).tar.gz" theseus && ./theseus version | grep -x 'theseus version v1.2.3'
)

long_outside() {
	step "a release" release
	limit=60m step "outside, -long" outside
	step "upgrade from $oldest" upgrade
}

long() { long_others && long_outside && long_faults && long_overload; }

open() { . test/open.sh && step "open bugs" open_bugs "$1"; }

full() {
	if [ "$cores" -ge 24 ] || [ -n "$1" ]; then
		. test/schedule.sh && side_by_side "$1"
	else
		lint && tests && race && long
	fi
	[ -n "$1" ] || open ''
}

case ${1:-tests} in
tests) quick ;;
lint) lint ;;
race) race ;;
all) lint && tests && race ;;
long) long ;;
open) open "${2:-}" ;;
full) full "${2:-}" ;;
*) sed -n '2,10s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac

sort -u "$THESEUS_SKIPPED" | sed 's/^/SKIPPED: /'
skipped=$(sort -u "$THESEUS_SKIPPED" | grep -c .)

if [ ${#failed[@]} -gt 0 ]; then
	printf 'FAILED: %s\n' "${failed[@]}"
	exit 1
fi
if [ "$skipped" -gt 0 ]; then
	echo "Passed in $SECONDS s, but $skipped tests were SKIPPED: see above."
else
	echo "Passed in $SECONDS s."
fi
