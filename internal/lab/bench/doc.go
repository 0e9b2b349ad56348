// Package bench runs a workload against a system and records what happened.
// docs/benchmarking.md explains its use.
//
//	workload  reads a file, and plans its events
//	load      plays the clients
//	room      plays the live rooms
//	fleet     does the events to the servers, and watches them
//	link      delays what a client sends and gets
//	machine   readies a generator's memory, and watches its machine
//	echo      relates machines' clocks
//	record    holds what load and fleet measure, and merges it
//	report    checks and presents it
//
// Run does all of a run on one machine. Drive and Host each do one machine's
// share of a run on several.
//
// To measure another system, implement System. theseus.go is the model.
//
// Every value is unique and carries a checksum, so every read is checked for damage. No window is ever left out of the results,
// even one with a gap in the echo, which is reported as a network stall. The columns for syncs, waiting threads and stolen time
// give the worst server's or machine's worst second.
//
// A generator readies up to an eighth of its machine's memory, and collects garbage only once that is used. A leaver's disk is put
// out of reach at once, and deleted after the run if there is room. Deleting it earlier would stall the servers that share the
// device.
package bench
