// Package faults tests the promises of docs/conditions.md on real server
// processes, under load, and checks every history.
//
//	go test ./test/faults                          the short forms
//	go test ./test/faults -full -timeout 1h -v     the same at full size
//
// No verdict depends on the machine being fast: a test waits for what must
// happen, for far longer than it should take. Times and rates are only logged,
// except under -full, where the overload tests also judge them.
package faults
