// Package outside checks the documented promises as a customer could: with the
// built binary, its flags and signals, and the public frontends. It imports nothing
// from internal/ and has checkers of its own, so that a mistake there can't
// hide itself here.
//
//	go test ./test/outside                                    # one short run
//	go test ./test/outside -run Faults -v -seeds 20 -for 1m   # long; -first N replays a seed's mix
//	go test ./test/outside -v -timeout 0 -long               # every other check too
//	go test ./test/outside -v -typescript -csharp             # also through those clients
//	go test ./test/outside -run Upgrade -v -seeds 2 -from OLD # OLD is an older theseus, by its full path
//	go test ./test/outside -run Remote -v -timeout 0 -for 5m -addr HOST:PORT,... \
//	    [-resp HOST:PORT,...] [-ca ca.pem -token-file admin.token]
//
// The last form makes no faults: it checks a cluster that someone else is
// breaking, and then waits up to -patience for it to answer again. To run it
// where there is no Go, build it with `go test -c` and pass -binary.
//
// journal/runs/outside-check.md lists the promises and what was seen.
package outside
