#!/usr/bin/env bash
# usage: ./test.sh [COMMAND]
#
#   (none)           unit tests, the simulator, and faults on real clusters, but for some slow tests
#   all              those with the slow tests, and then lint and race
#   lint             Go, TypeScript, JavaScript, C# and shell (test/lint/run), and the Helm chart
#   quotes           check that every planted bug has its site, and every mutant fits the code; run it before each merge
#   race             the race detector, in tests and in real servers; needs a C compiler
#   full [PATTERN]   what CI runs: all, the -full and -long forms, and open's short tests, as jobs side by side
#   open [PATTERN]   the tests of docs/known-issues.md, to see which bugs still show
#   speed [PATTERN]  the tests that measure speed, one at a time, with each figure against its limit
#   jobs [PATTERN]   the jobs of full, with their costs
#   learn FILE...    bring test/costs.txt up to date from the output of full
#
# A pattern picks jobs by name. full, open and speed need Linux and root, and keep to the cores that taskset allows.
# Otherwise only Go is required. Tests that use Node, Mono, Chromium, curl, redis-cli, redis-py, promtool or Spin
# are skipped without them; .ci/run installs them. With Node, they fetch npm packages.
# shellcheck disable=SC2046,SC2317 # import paths have no spaces, and step calls the functions
set -uo pipefail
cd "$(dirname "$0")" || exit

passed=0 failed=() skip=

# A test that lacks a program or a real disk says so in this file. In CI it fails instead.
THESEUS_SKIPPED=$(mktemp) && export THESEUS_SKIPPED
trap 'sort -u "$THESEUS_SKIPPED" | sed "s/^/SKIPPED: /"; rm -f "$THESEUS_SKIPPED"' EXIT

step() {
	local name=$1 began=$SECONDS
	shift
	echo "== $name"
	if "$@"; then passed=$((passed + 1)); else failed+=("$name"); fi
	echo "== $name: $((SECONDS - began)) s"
}

# packages KIND lists the pure, computing, unit or cluster packages. If that fails, so does what uses the list.
packages() { go run ./test/schedule packages "$1" || echo ./unlisted; }

# Tests get mounts of their own if they can. Otherwise a namespace that is made beside
# them would copy their volumes, and keep those alive after a test has cut their power.
apart=$(unshare --mount echo yes 2>/dev/null)

# Only the results of pure packages may be cached: go test can't see the programs that other tests build and run.
cached() { nice -n "${niceness:-0}" ${apart:+unshare --mount --propagation private} go test -timeout=1h ${skip:+-skip "$skip"} "$@"; }
run() { cached -count=1 "$@"; }

# Real servers that are kept waiting suspect each other. So clusters run after the
# unit tests, a package at a time and four at once. The limits don't grow with the
# machine, since a virtual one may have far fewer cores than it shows.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
export GOMAXPROCS=${GOMAXPROCS:-$((cores < 8 ? cores : 8))}
units=(-p=3)
clusters=(-p=1 -parallel=4)
patient=(./test/faults ./test/outside) # these mostly wait, so they run together

# The core, the simulator and Spin only compute, and have no deadlines. They run
# at the lowest priority, in the time that the other tests spend waiting.
compute() {
	local status=0 niceness=19
	cached ${skip:+-short} $(packages pure) || status=1
	run $(packages computing) || status=1
	return $status
}

tests() {
	local log background
	log=$(mktemp)
	set -m # a process group of its own, so that Ctrl-C can end all of it
	compute >"$log" 2>&1 </dev/null &
	background=$!
	set +m
	trap 'kill -- -$background; exit 130' INT TERM
	step "unit tests" run "${units[@]}" $(packages unit)
	step "real clusters" run "${clusters[@]}" $(packages cluster | grep -vxF "$(printf '%s\n' "${patient[@]}")")
	step "faults on real clusters" run -p=2 -parallel=4 "${patient[@]}"
	step "the rest of the core, the simulator and Spin" wait $background
	trap - INT TERM
	cat "$log" && rm "$log"
}

# The default leaves out the tests of test/slow.txt and most of the simulator's seeds,
# so that two cores are enough. CI runs them.
quick() {
	skip=$(sed -n 's/^Test.*/^&$/p' test/slow.txt | paste -sd'|' -) tests
	echo "The tests in test/slow.txt, and more seeds, were left to './test.sh all'."
}

lint() {
	step "lint" test/lint/run
	step "the chart" go -C deploy/helm test -count=1 .
}

quotes() {
	step "the sites of planted bugs" run -short ./internal/lab/sim/planted
	step "the text of the clients' mutants" run -short -run '^TestMutations$' ./test/conformance
}

# race [units|clusters]: a test that is built with -race builds its servers so, and fails on a report in their logs.
race() {
	[ "$1" = clusters ] || step "unit tests, racing" run -race -short "${units[@]}" $(packages unit)
	[ "$1" = units ] || step "real clusters, racing" run -race "${clusters[@]}" ./test/e2e
}

# upgrade COMMIT: the disks of that release must open, and from a7246072 on its three clients must work.
# From 423a2fdf on, its servers must run beside the new ones too.
upgrade() (
	beside=$(git merge-base --is-ancestor 423a2fdf "$1" && echo true || echo false)
	old=$(mktemp -d) && trap 'rm -rf "$old"' EXIT &&
		git archive "$1" | tar -x -C "$old" && go build -C "$old" -o theseus ./cmd/theseus &&
		run ./test/outside -run Upgrade -seeds 2 -from "$old/theseus" -beside="$beside" || exit
	git merge-base --is-ancestor a7246072 "$1" || exit 0
	go build -o "$old/newer" ./cmd/theseus && cd "$old" &&
		run ./test/outside -run PromisesHoldThroughFaults -seeds 1 -typescript -csharp -binary "$old/newer"
)

# warm compiles what the tests with deadlines would otherwise compile beside each other, on eight cores each.
warm() (
	old=$(mktemp -d) && trap 'rm -rf "$old"' EXIT &&
		go test -exec true $(packages unit) $(packages cluster) && go test -exec true -race $(packages unit) ./test/e2e &&
		go build -o /dev/null -race ./cmd/theseus && go build -o /dev/null -tags production ./cmd/theseus || exit
	for from in c008a149 a7246072 5a4d3dc6 f84ebdee 423a2fdf 50514f07; do
		mkdir "$old/$from" && git archive "$from" | tar -x -C "$old/$from" &&
			go build -C "$old/$from" -o /dev/null ./cmd/theseus && go test -C "$old/$from" -exec true ./test/outside || exit
	done
)

release() (
	out=$(mktemp -d) && trap 'rm -rf "$out"' EXIT && deploy/release.sh 1.2.3 "$out" && cd "$out" && sha256sum --quiet -c SHA256SUMS &&
		tar -xzf "theseus-1.2.3-linux-$(go env GOARCH).tar.gz" theseus && ./theseus version | grep -x 'theseus version v1.2.3'
)

# With -trimpath, what one checkout has built or found to pass is cached for the others.
schedule() (
	export GOFLAGS="${GOFLAGS:-} -trimpath"
	program=$(mktemp) && trap 'rm -f "$program"' EXIT && go build -o "$program" ./test/schedule && "$program" "$@"
)

case ${1:-tests} in
tests) quick ;;
all) tests && lint && race '' ;;
lint) lint ;;
quotes) quotes ;;
race) race "${2:-}" ;;
upgrade) for from in ${2:-c008a149 a7246072 423a2fdf 50514f07}; do step "upgrade from $from" upgrade "$from"; done ;;
warm) step "the tests' builds" warm ;;
release) step "a release" release ;;
full | open | speed | jobs | learn) schedule "$@"; exit ;;
*) sed -n '2,17s/^# \{0,1\}//p' "$0" >&2 && exit 2 ;;
esac

[ ${#failed[@]} = 0 ] || printf 'FAILED: %s\n' "${failed[@]}"
echo "$passed passed, ${#failed[@]} failed of the steps above, in $SECONDS s"
[ ${#failed[@]} = 0 ]
