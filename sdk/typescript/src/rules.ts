// Code generated from client/rules.go by "go test ./test/conformance -run Constants -update". DO NOT EDIT.
// MaxName is the longest name, in bytes.
export const MAX_NAME = 1024;
// MaxValue is the largest value, in bytes.
export const MAX_VALUE = 1048576;
// The largest frame, in bytes.
export const MAX_FRAME = 1114112;
// The time that a call has if its caller gives it none, and the most that a server gives it.
export const DEFAULT_TIMEOUT_MS = 5000;
export const MAX_TIMEOUT_MS = 60000;
// The longest time to live.
export const MAX_TTL_MS = 3153600000000;
// Entries of a place that may wait for the application. Only deletions of ever new names can reach it.
export const MAX_UNTAKEN = 20000;
// The most steps of a transaction, its most names, and the most bytes of its names and values.
export const MAX_TRANSACTION_STEPS = 256;
export const MAX_TRANSACTION_NAMES = 128;
export const MAX_TRANSACTION_BYTES = 262144;
// The longest name of a log, in bytes, and the most entries in a page.
export const MAX_LOG_NAME = 960;
export const MAX_LOG_PAGE = 1000;
// Bytes of a log that may wait for the application, and what each entry counts beside its value and its writer.
export const MAX_UNTAKEN_LOG_BYTES = 4194304;
export const LOG_ENTRY_BYTES = 64;
// Objects that the watch of a place may say it has already.
export const MAX_HELD = 10000;
// The bounds on how long writes, events and listings may wait for a place's first state, once that has been overtaken.
export const PLACE_HOLD_MS = 1000;
export const MAX_PLACE_HOLD_MS = 20000;
// The reads of one place that may begin together. Further callers share the next.
export const PLACE_READS_AT_ONCE = 2;
// The time that a reader of part of a place must have left, to spend half on waiting for a wider read.
export const MIN_GUEST_TIME_MS = 4000;
// The names, and the bytes of values, that a place or a listing remembers of what other calls have shown.
export const MAX_SIGHTINGS = 20000;
export const MAX_SIGHTED_BYTES = 33554432;
// How often a listing goes through its pages, if in each pass other calls show more new names than that.
export const MAX_LIST_PASSES = 3;
// How often it reads, at its end, the names that other calls have left in doubt.
export const MAX_LIST_ROUNDS = 10;
// How many of those it reads at once, if it knows their versions and so expects no values. The watch of a place reads as many.
export const DOUBTS_AT_ONCE = 64;
// How long one attempt at a write has to itself. Within its tag range the server can get
// round a dead peer. The client's next attempt waits the range out.
export const MIN_RANGE_MS = 500;
export const MAX_RANGE_MS = 2000;
// A first attempt gets only this much beyond the time after which it is overdue, since its server could be given up by then.
// That is for values up to this size, once a call has been timed, and unless a range has run out within hiccupMemory.
export const SHORT_RANGE_MARGIN_MS = 40;
export const MAX_SHORT_RANGE_BYTES = 65536;
// A range also allows for sending the value at 2 MB a second.
export const RANGE_PER_BYTE_MS = 0.0005;
// Attempts that may outlast their ranges at no cost to the retry budget.
export const FREE_LAPSES = 2;
// How long servers remember a write's attempts.
export const RETRY_WINDOW_MS = 10000;
// The writes of unknown outcome that a client may have, and the bytes of their values. Beyond that, writes of other names wait.
export const MAX_UNSETTLED = 10000;
export const MAX_UNSETTLED_BYTES = 33554432;
// Beyond half of that, it settles them by itself, so many at once.
export const SETTLE_AT_ONCE = 64;
// The size of the filter that stands for those too old to finish, the bits that each sets, and how many of its names are remembered as settled.
export const OLD_WRITE_BYTES = 1048576;
export const OLD_WRITE_HASHES = 4;
export const MAX_SETTLED_OLD = 50000;
// The bytes of values in one object's chain of writes. More would queue on a thin link.
export const MAX_CHAIN_BYTES = 32768;
// All of a client's followers together may take as many bytes as it has had answered in about the last drainTime, or else minFollowerBytes.
export const DRAIN_TIME_MS = 250;
export const MIN_FOLLOWER_BYTES = 4096;
// Or they may take what the link would carry in that time at the pace of the latest write, up to this.
export const MAX_PACED_FOLLOWER_BYTES = 16384;
// What a write that has been sent counts for there, beside its value.
export const WRITE_OVERHEAD = 128;
// How long a reading of the cluster clock is preferred to slower ones.
export const CLOCK_MEMORY_MS = 10000;
// Beyond this reserve, a client retries refusals once a second, plus once for so many successes.
export const RETRY_RESERVE = 10;
export const SUCCESSES_PER_RETRY = 10;
// The backoff after a refusal.
export const MIN_RETRY_PAUSE_MS = 20;
export const MAX_RETRY_PAUSE_MS = 1000;
// A server's time for a request ends up to this much before the caller's, so that a refusal can arrive.
export const REFUSAL_MARGIN_MS = 250;
// The backoff after a subscription has failed.
export const MIN_WATCH_PAUSE_MS = 25;
export const MAX_WATCH_PAUSE_MS = 2000;
// A swap takes a tenth of a second or more between regions, so dozens of rivals must back off over seconds.
export const MAX_UPDATE_PAUSE_MS = 4000;
// A round of updates pauses for at most this part of the time that its most urgent call has left. So whoever has waited longest tries most often.
export const UPDATE_PAUSE_SHARE = 16;
// An update that has been given no time limit has this long, and defaultTimeout for each read and write.
export const DEFAULT_UPDATE_TIMEOUT_MS = 60000;
// An owner renews its lock this often in each time to live.
export const RENEWALS_PER_TTL = 3;
// Timers stand still while a device sleeps, so an owner looks at the wall clock this often. If that says that its lock has expired, it has this long to renew it.
export const SLEEP_CHECK_MS = 500;
export const WAKE_GRACE_MS = 2000;
// Keeps a client whose source has no newer token from asking in a tight loop.
export const MIN_RENEWAL_MS = 100;
// The requests under way on one connection, and their bytes, each with what a server adds. A few of a server's places are left for probes.
export const MAX_UNDER_WAY = 1000;
export const MAX_UNDER_WAY_BYTES = 12582912;
export const REQUEST_OVERHEAD = 2048;
// A server takes a second's worth of a token's requests at once. A client sends less, since the network bunches them.
export const BURST_TIME_MS = 900;
// A request waits for room for at most this many times as long as it then has left.
export const ROOM_PATIENCE = 2;
// A call in a burst may be retried beyond the budget until it has been refused this often. More would multiply a real overload.
export const BURST_RETRIES = 3;
// A read that is refused behind so many bytes of other answers is in a burst too.
export const CROWDING_BYTES = 1048576;
// An error quotes no more than so many characters of an owner's label.
export const MAX_QUOTED_LABEL = 64;
// A server may refuse a request of over largeBytes as overloaded.
export const LARGE_BYTES = 16384;
// For throttleTime after that, a connection's large writes may take as many bytes as it has had applied in about the last carryTime.
export const THROTTLE_TIME_MS = 2000;
export const CARRY_TIME_MS = 500;
// Or else this many.
export const MIN_THROTTLE_BYTES = 262144;
// The reads that a GetMany begins with, and the most that it has under way once those have shown how large and how quick the answers are.
export const FIRST_READS = 128;
export const MAX_READS = 896;
// Beyond firstReads, the answers must fit in so many bytes, and the link must carry them in this time.
export const MAX_READ_BYTES = 4194304;
export const MAX_READ_BACKLOG_MS = 1000;
// So many reads fit a connection's allowance even if every value is as large as can be.
export const READS_AFTER_REFUSAL = 8;
// A listing first asks for so many names, and then for as many as came in pageTime, up to the most.
export const FIRST_PAGE = 1000;
export const MAX_PAGE = 50000;
export const PAGE_TIME_MS = 1000;
export const FIRST_ROUND_WIDTH = 3;
export const LATER_ROUND_WIDTH = 16;
// From this round on the stable name is evidently no help, so servers given up for retired are tried too.
export const LAST_RESORT_ROUND = 5;
// The backoff between rounds. It grows further for a client that still has a server.
export const MIN_ROUND_PAUSE_MS = 250;
export const MAX_ROUND_PAUSE_MS = 2000;
export const MAX_CONNECTED_PAUSE_MS = 8000;
// The time for one attempt to connect, which doubles with each round.
export const MIN_DIAL_TIMEOUT_MS = 1000;
export const MAX_DIAL_TIMEOUT_MS = 4000;
// How long an attempt to connect has to itself. That doubles with each that is still under
// way, so a crowd that makes handshakes slow doesn't also multiply them.
export const MIN_STAGGER_MS = 200;
export const MAX_STAGGER_MS = 1000;
// Clients with the same reason to move wait for a random part of these times.
export const REBALANCE_SPREAD_MS = 3000;
export const LEAVE_SPREAD_MS = 1000;
export const HOME_SPREAD_MS = 250;
// How long an address is avoided after trouble. It lets gossip stop recommending a dead server.
export const AVOID_FOR_MS = 8000;
// How often a recommended server is tried in vain before it is taken for retired.
export const MAX_STRIKES = 2;
// A client that is in another region never gives up on its own, while that has a server that is recommended. It waits longer after each failure, up to this.
export const MAX_HOME_PAUSE_MS = 30000;
// The least time between two attempts to leave an impaired server, or a region that serves nothing.
export const FLEE_EVERY_MS = 10000;
// After leaving so many servers in a row that answered but served nothing, a client takes the fault
// to be its region's or its objects'. Until a call succeeds, it then leaves only one in each hopEvery,
// and tries other regions once in each fleeEvery.
export const FREE_HOPS = 2;
export const HOP_EVERY_MS = 30000;
export const TAKE_BACK_PAUSE_MS = 10000;
// The bounds on how long answers may be missing before the server is pinged.
export const MIN_OVERDUE_MS = 100;
export const MAX_OVERDUE_MS = 1000;
// The bounds on how long that ping may take.
export const MIN_PING_WAIT_MS = 200;
export const MAX_PING_WAIT_MS = 5000;
// After this, a round trip and twice the deviation of calls, a standby connection is opened. That is done once in hiccupMemory at most.
export const MIN_STANDBY_WAIT_MS = 30;
export const HICCUP_MEMORY_MS = 3000;
// The age of a connection at which a ping measures its round trip again. That is repeated whenever the age has doubled.
export const REMEASURE_AFTER_MS = 3000;
// To leave throws a slow upload away. So the ping may also take as long as that has, up to this.
export const MAX_UPLOAD_PAUSE_MS = 2000;
// How long a connection that only watches may be silent before it is pinged.
export const WATCH_QUIET_MS = 700;
// Each alarm within this time of the last doubles the waits, so that a slow cluster isn't also swamped by moves.
export const ALARM_MEMORY_MS = 15000;
// Alarms lengthen no wait beyond this, which leaves a call time to finish at another server.
export const MAX_ALARM_WAIT_MS = 2000;
// How long a connection may be silent before a write waits for a ping: without a reading of the cluster clock, and with one.
export const QUIET_AFTER_MS = 2000;
export const STALE_CLOCK_AFTER_MS = 60000;
// How long a write that can't be retried waits on a server that has gone silent.
export const SILENT_TIMEOUT_MS = 10000;
// A server that is cut off from its peers answers pings, but holds requests. It is left when nothing has succeeded for this long,
export const MIN_STALL_MS = 1500;
export const MAX_STALL_MS = 30000;
// or when so many calls in a row have each taken this long to fail.
export const MAX_SLOW_FAILURES = 3;
export const SLOW_FAILURE_MS = 500;
// A server that is very slow is left once so many answers in a row, over at least slowSpell, have each taken slowAnswer.
export const MIN_SLOW_ANSWERS = 5;
export const SLOW_ANSWER_MS = 1000;
export const SLOW_SPELL_MS = 3000;
// It is avoided for this long. The whole region may be slow, so a client leaves only one such server in each hopEvery.
export const AVOID_SLOW_FOR_MS = 60000;
// A page of a listing may just be slow, so it doesn't count. A read is made beside it this often instead.
export const LIST_PROBE_MS = 1000;
// Every routing client hears of a new server at the same moment, and waits for a random part of this.
export const LINK_SPREAD_MS = 250;
// The backoff after a link has failed, and the time for an attempt to make one.
export const MIN_RELINK_MS = 250;
export const MAX_RELINK_MS = 8000;
export const LINK_TIMEOUT_MS = 4000;
