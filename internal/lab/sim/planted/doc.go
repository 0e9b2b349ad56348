// Package planted shows that the tests can fail. It builds them once with the tag "planted" (see package plant),
// and requires that they catch each bug in the files of bugs/. Those have paragraphs such as this one:
//
//	# A comment.
//	lab/sim TestChains -chains-seeds 3000
//	soak -first 7000000000
//		a relay retries a put that is followed
//		an update follows one that has failed
//
// A line at the margin is a trial. It names a package under internal/, a pattern for its tests, and any flags;
// or it runs seeds, with the flags of the soak command. The indented lines name bugs. For each of them, the
// paragraph's trials run in turn until one fails. A bug that is in two paragraphs must be caught by both.
//
//	go test ./internal/lab/sim/planted -v -full                   what catches each
//	go test ./internal/lab/sim/planted -v -run /span -rate 20000   how many of 20,000 seeds do
package planted
