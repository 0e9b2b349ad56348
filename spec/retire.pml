/*
 * Retiring a sequenced place's proposal (core/update/ledger.go).
 *
 * Three members. Ballot 1 proposes a transaction, which may reach anyone. Ballot 2 retires the place if it adopts none:
 * it has an empty proposal chosen, and then proposes a tombstone. Ballot 3 proposes what it adopts. Records are copied at any time.
 *
 * A reader takes a tombstone at its word, chosen or not: every transaction dated before that ballot is on a quorum's disks, or is
 * never chosen. It hands that date to watchers, who would never be sent an earlier transaction.
 *
 * Planted bugs:
 *   AT_ONCE   the tombstone is the ballot's first proposal
 *   PENDING   a proposal is retired while it still has a transaction
 */
#define TRANSACTION 1 /* the proposals, in the order of their tags */
#define EMPTY 2
#define TOMBSTONE 3
#define AGAIN 4
#define ballotOf(p) (p / 2 + 1)
#define quorum(s) (s == 3 || s >= 5)
#define raise(a, b) a = ((a) > (b) -> (a) : (b))

byte promised[3], accepted[3];
byte promises[4], adopted[4]; /* by ballot */
bool made[5], has[5];         /* by proposal; has says that the transaction is in it */
byte votes[5];

#define PROMISE(m, b) :: d_step { promised[m] <= b && !quorum(promises[b]) -> \
	promised[m] = b; promises[b] = promises[b] | 1 << m; raise(adopted[b], accepted[m]) }
#define ACCEPT(m, p) :: d_step { made[p] && promised[m] <= ballotOf(p) -> \
	promised[m] = ballotOf(p); raise(accepted[m], p); votes[p] = votes[p] | 1 << m }
#define COPY(m, n) :: d_step { accepted[m] < accepted[n] -> accepted[m] = accepted[n]; raise(promised[m], ballotOf(accepted[n])) }
#define MEMBER(m) PROMISE(m, 2) PROMISE(m, 3) ACCEPT(m, 1) ACCEPT(m, 2) ACCEPT(m, 3) ACCEPT(m, 4) COPY(m, (m + 1) % 3) COPY(m, (m + 2) % 3)
#define takesEffect(p) (has[p] && quorum(votes[p]))

#if defined(AT_ONCE)
#define mayRetire (made[EMPTY] && !has[EMPTY])
#elif defined(PENDING)
#define mayRetire quorum(votes[EMPTY])
#else
#define mayRetire (quorum(votes[EMPTY]) && !has[EMPTY])
#endif

active proctype Place() {
	made[TRANSACTION] = true; has[TRANSACTION] = true;
	do
	MEMBER(0) MEMBER(1) MEMBER(2)
	:: d_step { quorum(promises[2]) -> made[EMPTY] = true; has[EMPTY] = has[adopted[2]] }
	:: d_step { mayRetire -> made[TOMBSTONE] = true }
	:: d_step { quorum(promises[3]) -> made[AGAIN] = true; has[AGAIN] = has[adopted[3]] }
	:: assert(!made[TOMBSTONE] || !takesEffect(TRANSACTION) && !takesEffect(EMPTY) && !takesEffect(AGAIN))
	od
}
