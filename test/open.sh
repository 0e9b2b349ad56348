# shellcheck shell=bash disable=SC2015,SC2016,SC2154 # test.sh sources this file
#
# Runs the tests of open bugs (internal/lab/testutil/openbug), and says which bugs still show.
# Many of them overload their servers, so each has four cores to itself.

# open_tests lists each such test as: bug, package, test.
open_tests() {
	grep -rl --include='*_test.go' 'openbug\.Expect(' . | sort | xargs -r awk -F'[("]' '
		/^func Test/ { test = substr($1, 6) }
		/= openbug\.Expect\(/ { package = FILENAME; sub("/[^/]*$", "", package); print $3, package, test }'
}

# open_lane CORES runs, one at a time, the tests that no other lane has claimed.
open_lane() {
	local bug package test pinned=()
	! command -v taskset >/dev/null || pinned=(taskset -c "$1")
	while read -r bug package test; do
		mkdir "$lanes/$test" 2>/dev/null || continue
		export THESEUS_TEST_BINARY=$lanes/$test/theseus && ln "$lanes/theseus" "$THESEUS_TEST_BINARY" # tests build beside it
		(cd "$package" && apart "${pinned[@]}" env GOMAXPROCS=4 "$lanes/${package##*/}.test" -test.v -test.timeout=10m -test.run "^$test\$") \
			>"$lanes/$test/log" 2>&1 </dev/null && touch "$lanes/$test/passed"
	done <"$lanes/list"
}

# open_bugs PATTERN fails only if a test fails in some other way than by showing its bug.
# shellcheck disable=SC2046
open_bugs() (
	lanes=$(mktemp -d) && trap 'rm -rf "$lanes"' EXIT || exit
	export THESEUS_OPEN_BUGS=$lanes/report
	open_tests | grep -E -- "$1" >"$lanes/list" || { echo "No open bug matches '$1'." && exit; }
	go build -o "$lanes/theseus" ./cmd/theseus && go test -c -o "$lanes/" $(cut -d' ' -f2 "$lanes/list" | sort -u) || exit
	[ -d sdk/typescript/node_modules ] || (cd sdk/typescript && npm ci --silent --ignore-scripts --no-audit --no-fund)
	for ((first = 0; first == 0 || first + 4 <= ${#all_cpus[@]}; first += 4)); do
		open_lane "$(IFS=, && echo "${all_cpus[*]:first:4}")" &
	done
	wait
	status=0
	while read -r bug _ test; do
		[ -e "$lanes/$test/passed" ] || status=1
		[ -e "$lanes/$test/passed" ] && [ -z "$1" ] || { echo "-- $bug" && cat "$lanes/$test/log"; }
	done <"$lanes/list"
	sort "$THESEUS_OPEN_BUGS" | sed 's/^/open bug /'
	exit $status
)
