// Package operate holds the operator's procedures that take several calls to a
// cluster: judging whether a disk can be wiped, and a rolling restart.
//
// A cluster has no leader, so no one server's status is authoritative. Each server
// reports what gossip has told it, which may be out of date. Before a procedure says
// that something is safe, it therefore asks every running server, and takes the most
// cautious answer. A server that doesn't answer counts as an objection.
//
// A stopped server can be judged by its data folder, or by its whole id while some running server remembers it. After a recovery,
// the id serves only for a server that has drained, and wasn't down during the recovery.
package operate
