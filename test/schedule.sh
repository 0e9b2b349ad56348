# shellcheck shell=bash disable=SC2030,SC2031,SC2046,SC2154,SC2207 # test.sh sources this file
#
# Runs what './test.sh all' and './test.sh long' run, as many jobs side by side.
#
# Jobs with real servers mostly wait, but fail if they are kept waiting for a core.
# They start longest first, whenever the cores that test/costs.txt gives them are free.
# Jobs that only compute have no deadlines, and all start at once. They keep to three
# eighths of the cores, because even at idle priority they slow the servers beside them.

declare -A command_of cores_of name_of
queue=() computing_jobs=() busy=0 planted=./internal/lab/sim/planted
open_names=$(. test/open.sh && open_tests | cut -d' ' -f3) # these run afterwards
split=(./test/faults ./test/outside ./test/security) # each of their tests is a job

# These get a higher priority. The first is the longest job by far, and the others have short deadlines.
urgent='full/Test(HandoversSurvive|ShortLived|StuckClients|Sleepers|AnOperatorsDay|TenThousand|TheNumberOfCopies|ObjectsThatWereOnceUpdated)|long/TestLimits|HeadsetsGetIn|ThreeTimes|overload|e2e'

# add NAME COMMAND... queues a job, if its name matches the pattern.
add() {
	[[ $1 =~ $pattern ]] || return 0
	queue+=("$1")
	command_of[$1]=$(printf '%q ' "${@:2}")
}

# tests_of PACKAGE FLAG... names a test that can't be run if the listing fails, so that the run fails too.
tests_of() { (cd "$1" && "$work/${1##*/}.test" -test.list '^(Test|Fuzz|Example)' "${@:2}") || echo '(unlisted'; }

# add_each FORM PACKAGE FLAG... queues a job for each test of a package, but for those that must run alone.
add_each() {
	local form=$1 package=$2 test
	for test in $(tests_of "${@:2}"); do
		[[ $open_names =~ (^|[[:space:]])$test([[:space:]]|$) || $form = full && $test =~ $alone|$delicate ]] || add "${package##*/}/$form/$test" one_test "$package" "$test" "${@:3}"
	done
}

one_test() { cd "$1" && apart "$work/${1##*/}.test" -test.paniconexit0 -test.v -test.timeout=60m -test.parallel=4 -test.run "^$2\$" "${@:3}"; }

# start NAME runs a job in the background. Its output is shown only if it fails.
start() {
	local log=$work/${1//\//-}.log TIMEFORMAT='%R %U %S' began=$SECONDS
	(
		verdict=ok failed=()
		[[ ! $1 =~ $urgent ]] || renice -n -10 -p $BASHPID >/dev/null
		{ time { (eval "${command_of[$1]}" && [ ${#failed[@]} = 0 ]) >"$log" 2>&1 </dev/null; }; } 2>"$log.time" || verdict=FAIL
		report=$(
			[ $verdict = ok ] || cat "$log"
			awk -v job="$verdict $1" -v began="$began" '{ printf "%s: %d s, %.1f cores, from %d s\n", job, $1 + 1, ($2 + $3) / ($1 + 0.001), began }' "$log.time"
		)
		echo "$report"
		[ $verdict = ok ] && touch "$log.passed"
	) &
	name_of[$!]=$1
}

# A virtual machine's host may take its cores away, and the more so the busier they are. Jobs then miss their deadlines.
# So for two minutes after a twentieth of the time has been stolen, little more than half as many cores are handed out,
# and the computing jobs are paused. Pauses end for good after half an hour, so that no job outlasts its time limit.
stolen=0 ticks=0 sampled=-5 crowded_until=0 computing_pids=() paused=

pause_computing() {
	[ -z "$paused" ] || return 0
	paused=$(ps -eo pid=,ppid= | awk -v roots="${computing_pids[*]}" '
		{ parent[$1] = $2 }
		END { n = split(roots, r); for (i = 1; i <= n; i++) root[r[i]] = 1
			for (p in parent) for (q = p; q + 0 > 1; q = parent[q]) if (q in root) { print p; break } }')
	# shellcheck disable=SC2086
	[ -z "$paused" ] || kill -STOP $paused 2>/dev/null
}

# shellcheck disable=SC2086
resume_computing() { [ -z "$paused" ] || kill -CONT $paused 2>/dev/null; paused=; }

note_steal() {
	local user nice system idle wait irq soft steal all
	((SECONDS >= sampled + 5)) || return 0
	read -r _ user nice system idle wait irq soft steal _ </proc/stat
	all=$((user + nice + system + idle + wait + irq + soft + steal))
	if ((ticks > 0 && 20 * (steal - stolen) > all - ticks)); then
		[ -n "$paused" ] || ((SECONDS >= 1800)) || echo "The host is taking this machine's cores away: starting fewer jobs, from $SECONDS s."
		crowded_until=$((SECONDS + 120))
		((SECONDS >= 1800)) || pause_computing
	fi
	((SECONDS < crowded_until && SECONDS < 1800)) || resume_computing
	stolen=$steal ticks=$all sampled=$SECONDS
}

# await_one waits for a job with real servers to end, and frees its cores.
await_one() {
	local pid
	while sleep 0.2; do
		note_steal
		for pid in "${!cores_of[@]}"; do
			kill -0 "$pid" 2>/dev/null && continue
			busy=$((busy - cores_of[$pid]))
			unset "cores_of[$pid]"
			return
		done
	done
}

# run_queue counts in tenths of a core. It hands out a tenth more than there are, as the costs are generous.
run_queue() {
	local tenths name
	while read -r _ tenths name; do
		note_steal
		while ((busy > 0 && busy + tenths > (SECONDS < crowded_until ? 6 : 11) * ${#serving[@]})); do await_one; done
		start "$name"
		cores_of[$!]=$tenths busy=$((busy + tenths))
		sleep 0.2 # servers are at their busiest when they start
	done < <(printf '%s\n' "${queue[@]}" | awk '
		NR == FNR { if (!/^#/) cost[$3] = $1 " " int(10 * $2 + 0.5); next }
		NF { print ($1 in cost ? cost[$1] : "20 10"), $1 }' test/costs.txt - | sort -s -k1,1nr)
}

pin() { taskset -pc "$(IFS=, && echo "${*:2}")" "$1" >/dev/null; }

compute() { pin $BASHPID "${cpus[@]:0:cores*3/8}" && chrt --idle -p 0 $BASHPID && GOMAXPROCS=12 GOFLAGS="${GOFLAGS:-} -timeout=60m" limit=60m "$@"; }

# This test fails if a busy server falls half a second behind. It has the computing jobs' cores before they start,
# and fewer other jobs run meanwhile.
delicate=TestShortLivedObjectsDoNotPileUp

undisturbed() { pin $BASHPID "${cpus[@]:0:cores*3/8}" && "$@"; }

after() { until [ -s "$work/${1//\//-}.log.time" ]; do sleep 1; done; }

start_computing() {
	local package name
	add "faults/full/$delicate" undisturbed one_test ./test/faults $delicate -full
	add lint compute lint
	add release compute release
	add simulator compute run $(packages no | grep -E "$computing" | grep -v /planted) # its -full form includes the default
	for package in $(taking full | grep -Ev '^./test/|/planted'); do add "${package##*/}/full" compute run "$package" -full; done
	for name in $(tests_of $planted); do add "planted/full/$name" compute one_test $planted "$name" -full -test.parallel=4; done
	for name in "${queue[@]}"; do
		[[ ${queue[0]} != */$delicate || $name = */$delicate ]] || command_of[$name]="after ${queue[0]}; ${command_of[$name]}"
		start "$name"
		[[ $name = */$delicate ]] && crowded_until=$((SECONDS + 130)) || computing_pids+=($!)
	done
	computing_jobs=("${queue[@]}") queue=()
}

# These assert on speed with little to spare. Each gets four of the computing jobs' cores once those have ended.
quiet='full/Test(ObjectsThatWereOnceUpdated|NestedPlaces|WatchesThatAreDroppedLate|AServerThatIsCutOffFromItsPeers|OneVerySlowDisk)|long/TestLimits'

start_quiet() {
	local name job lane lanes=$((cores < 22 ? 1 : cores * 3 / 32)) n=0 last=() rest=()
	for name in "${queue[@]}"; do
		[[ $name =~ $quiet ]] || { rest+=("$name") && continue; }
		lane=$((n++ % lanes))
		command_of[$name]="pin \$BASHPID ${cpus[*]:4*lane:4} && ${command_of[$name]}"
		for job in "${computing_jobs[@]}" ${last[lane]:-}; do command_of[$name]="after $job; ${command_of[$name]}"; done
		last[lane]=$name
		start "$name"
	done
	queue=("${rest[@]}")
	# The overload tests measure a capacity and then rely on it. They are last in the queue, but a pause can make these end later still.
	[ -n "${command_of[faults/overload]:-}" ] || return 0
	for job in "${computing_jobs[@]}" "${last[@]}"; do command_of[faults/overload]="after $job; ${command_of[faults/overload]}"; done
}

# The TypeScript client's tests rebuild it in place, so test/outside gets a copy.
build() {
	go build -o "$THESEUS_TEST_BINARY" ./cmd/theseus && go test -c -o "$work/" "${split[@]}" $planted &&
		(cd sdk/typescript && npm ci --silent --ignore-scripts --no-audit --no-fund && npm run --silent build) &&
		cp -R sdk/typescript "$work/sdk"
}

# These fault tests are also run with the default client: handovers, power cuts and damage.
ordered='HandoversSurvive|UpdatesAreAtomic|EveryOriginal|DeathsBefore|WholeClusterLosesPower|FlippedBit|LostTags|ValuesDamagedOnTheWay'

add_clusters() {
	local package test seed
	add units run "${units[@]}" $(packages no | grep -Ev "$computing")
	add units/race race_units
	add e2e/race race_clusters
	add outside/upgrade upgrade
	add faults/overload long_overload
	for package in $(packages yes | grep -vxF "$(go list "${split[@]}")"); do add "${package##*/}" run "${clusters[@]}" "$package"; done
	add_each short ./test/faults
	for test in $(tests_of ./test/faults | grep -E "$ordered"); do add "faults/ordered/$test" one_test ./test/faults "$test" -ordered; done
	for seed in 1 2 6; do add "storm/$seed" env BINARY="$THESEUS_TEST_BINARY" test/storm/run $seed 1 -for 20s; done
	add storm/lag env BINARY="$THESEUS_TEST_BINARY" test/storm/lag 1 1
	add_each short ./test/security
	add_each short ./test/outside -binary "$THESEUS_TEST_BINARY"
	add_each long ./test/outside -binary "$THESEUS_TEST_BINARY" -long -typescript -sdk "$work/sdk" -seeds 2
	add outside/csharp one_test ./test/outside TestUnawaitedCallsKeepTheirOrder -binary "$THESEUS_TEST_BINARY" -long -csharp -seeds 2
	for package in $(taking full | grep '^./test/'); do add_each full "$package" -full; done
}

side_by_side() {
	local pattern=$1 work name cpus=("${all_cpus[@]}") serving
	serving=("${cpus[@]:cores*3/8}")
	work=$(mktemp -d -t theseus-ci-XXXXXX)
	export THESEUS_TEST_BINARY=$work/theseus
	note_steal
	GOMAXPROCS=$cores step build build
	[ ${#failed[@]} = 0 ] || return
	start_computing
	pin $$ "${serving[@]}"
	add_clusters
	start_quiet
	run_queue
	while ((busy > 0)); do await_one; done
	resume_computing
	wait
	pin $$ "${cpus[@]}"
	[ ${#name_of[@]} -gt 0 ] || failed+=("no job matches $pattern")
	for name in "${name_of[@]}"; do [ -e "$work/${name//\//-}.log.passed" ] || failed+=("$name"); done
	if [ ${#failed[@]} = 0 ] && [ -z "${THESEUS_KEEP_LOGS:-}" ]; then rm -r "$work"; else echo "The jobs' output is in $work"; fi
}
