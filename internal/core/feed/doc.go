// Package feed tells watchers of one copy's changes.
//
// A version that the copy knows a read could return is passed on with its value (agree.go).
// Any other is only a hint that the object is worth reading: no read may ever return it.
// Either way the copy may lag, and may miss a write.
//
// Every event of a watch is a state that an atomic read could have returned, so handovers and deaths need no special handling. A
// server follows the nearest copy once for all its watchers. That copy passes a version on once each member of a quorum has said,
// in one view, that it holds that very version. A write's coordinator hears this as the write ends, and so does the other copy at
// home if there are three in all. Any other change, and a name's first, costs a read. That copy can miss a write, so the server
// also compares the names and tags of a quorum from time to time.
package feed
