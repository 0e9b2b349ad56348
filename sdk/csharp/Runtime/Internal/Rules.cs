// Code generated from client/rules.go by "go test ./test/conformance -run Constants -update". DO NOT EDIT.
namespace Theseus.Internal
{
    static class Rules
    {
        // MaxName is the longest name, in bytes.
        public const int MaxName = 1024;
        // MaxValue is the largest value, in bytes.
        public const int MaxValue = 1048576;
        // The largest frame, in bytes.
        public const int MaxFrame = 1114112;
        // The time that a call has if its caller gives it none, and the most that a server gives it.
        public const double DefaultTimeoutMs = 5000;
        public const double MaxTimeoutMs = 60000;
        // The longest time to live.
        public const double MaxTtlMs = 3153600000000;
        // Entries of a place that may wait for the application. Only deletions of ever new names can reach it.
        public const int MaxUntaken = 20000;
        // The most steps of a transaction, its most names, and the most bytes of its names and values.
        public const int MaxTransactionSteps = 256;
        public const int MaxTransactionNames = 128;
        public const int MaxTransactionBytes = 262144;
        // The longest name of a log, in bytes, and the most entries in a page.
        public const int MaxLogName = 960;
        public const int MaxLogPage = 1000;
        // Bytes of a log that may wait for the application, and what each entry counts beside its value and its writer.
        public const int MaxUntakenLogBytes = 4194304;
        public const int LogEntryBytes = 64;
        // Objects that the watch of a place may say it has already.
        public const int MaxHeld = 10000;
        // The bounds on how long writes, events and listings may wait for a place's first state, once that has been overtaken.
        public const double PlaceHoldMs = 1000;
        public const double MaxPlaceHoldMs = 20000;
        // The reads of one place that may begin together. Further callers share the next.
        public const int PlaceReadsAtOnce = 2;
        // The time that a reader of part of a place must have left, to spend half on waiting for a wider read.
        public const double MinGuestTimeMs = 4000;
        // The names, and the bytes of values, that a place or a listing remembers of what other calls have shown.
        public const int MaxSightings = 20000;
        public const int MaxSightedBytes = 33554432;
        // How often a listing goes through its pages, if in each pass other calls show more new names than that.
        public const int MaxListPasses = 3;
        // How often it reads, at its end, the names that other calls have left in doubt.
        public const int MaxListRounds = 10;
        // How many of those it reads at once, if it knows their versions and so expects no values. The watch of a place reads as many.
        public const int DoubtsAtOnce = 64;
        // How long one attempt at a write has to itself. Within its tag range the server can get
        // round a dead peer. The client's next attempt waits the range out.
        public const double MinRangeMs = 500;
        public const double MaxRangeMs = 2000;
        // A first attempt gets only this much beyond the time after which it is overdue, since its server could be given up by then.
        // That is for values up to this size, once a call has been timed, and unless a range has run out within hiccupMemory.
        public const double ShortRangeMarginMs = 40;
        public const int MaxShortRangeBytes = 65536;
        // A range also allows for sending the value at 2 MB a second.
        public const double RangePerByteMs = 0.0005;
        // Attempts that may outlast their ranges at no cost to the retry budget.
        public const int FreeLapses = 2;
        // How long servers remember a write's attempts.
        public const double RetryWindowMs = 10000;
        // The writes of unknown outcome that a client may have, and the bytes of their values. Beyond that, writes of other names wait.
        public const int MaxUnsettled = 10000;
        public const int MaxUnsettledBytes = 33554432;
        // Beyond half of that, it settles them by itself, so many at once.
        public const int SettleAtOnce = 64;
        // The size of the filter that stands for those too old to finish, the bits that each sets, and how many of its names are remembered as settled.
        public const int OldWriteBytes = 1048576;
        public const int OldWriteHashes = 4;
        public const int MaxSettledOld = 50000;
        // The bytes of values in one object's chain of writes. More would queue on a thin link.
        public const int MaxChainBytes = 32768;
        // All of a client's followers together may take as many bytes as it has had answered in about the last drainTime, or else minFollowerBytes.
        public const double DrainTimeMs = 250;
        public const int MinFollowerBytes = 4096;
        // Or they may take what the link would carry in that time at the pace of the latest write, up to this.
        public const int MaxPacedFollowerBytes = 16384;
        // What a write that has been sent counts for there, beside its value.
        public const int WriteOverhead = 128;
        // How long a reading of the cluster clock is preferred to slower ones.
        public const double ClockMemoryMs = 10000;
        // Beyond this reserve, a client retries refusals once a second, plus once for so many successes.
        public const int RetryReserve = 10;
        public const int SuccessesPerRetry = 10;
        // The backoff after a refusal.
        public const double MinRetryPauseMs = 20;
        public const double MaxRetryPauseMs = 1000;
        // A server's time for a request ends up to this much before the caller's, so that a refusal can arrive.
        public const double RefusalMarginMs = 250;
        // The backoff after a subscription has failed.
        public const double MinWatchPauseMs = 25;
        public const double MaxWatchPauseMs = 2000;
        // A swap takes a tenth of a second or more between regions, so dozens of rivals must back off over seconds.
        public const double MaxUpdatePauseMs = 4000;
        // A round of updates pauses for at most this part of the time that its most urgent call has left. So whoever has waited longest tries most often.
        public const int UpdatePauseShare = 16;
        // An update that has been given no time limit has this long, and defaultTimeout for each read and write.
        public const double DefaultUpdateTimeoutMs = 60000;
        // An owner renews its lock this often in each time to live.
        public const int RenewalsPerTtl = 3;
        // Timers stand still while a device sleeps, so an owner looks at the wall clock this often. If that says that its lock has expired, it has this long to renew it.
        public const double SleepCheckMs = 500;
        public const double WakeGraceMs = 2000;
        // Keeps a client whose source has no newer token from asking in a tight loop.
        public const double MinRenewalMs = 100;
        // The requests under way on one connection, and their bytes, each with what a server adds. A few of a server's places are left for probes.
        public const int MaxUnderWay = 1000;
        public const int MaxUnderWayBytes = 12582912;
        public const int RequestOverhead = 2048;
        // A server takes a second's worth of a token's requests at once. A client sends less, since the network bunches them.
        public const double BurstTimeMs = 900;
        // A request waits for room for at most this many times as long as it then has left.
        public const int RoomPatience = 2;
        // A call in a burst may be retried beyond the budget until it has been refused this often. More would multiply a real overload.
        public const int BurstRetries = 3;
        // A read that is refused behind so many bytes of other answers is in a burst too.
        public const int CrowdingBytes = 1048576;
        // An error quotes no more than so many characters of an owner's label.
        public const int MaxQuotedLabel = 64;
        // A server may refuse a request of over largeBytes as overloaded.
        public const int LargeBytes = 16384;
        // For throttleTime after that, a connection's large writes may take as many bytes as it has had applied in about the last carryTime.
        public const double ThrottleTimeMs = 2000;
        public const double CarryTimeMs = 500;
        // Or else this many.
        public const int MinThrottleBytes = 262144;
        // The reads that a GetMany begins with, and the most that it has under way once those have shown how large and how quick the answers are.
        public const int FirstReads = 128;
        public const int MaxReads = 896;
        // Beyond firstReads, the answers must fit in so many bytes, and the link must carry them in this time.
        public const int MaxReadBytes = 4194304;
        public const double MaxReadBacklogMs = 1000;
        // So many reads fit a connection's allowance even if every value is as large as can be.
        public const int ReadsAfterRefusal = 8;
        // A listing first asks for so many names, and then for as many as came in pageTime, up to the most.
        public const int FirstPage = 1000;
        public const int MaxPage = 50000;
        public const double PageTimeMs = 1000;
        public const int FirstRoundWidth = 3;
        public const int LaterRoundWidth = 16;
        // From this round on the stable name is evidently no help, so servers given up for retired are tried too.
        public const int LastResortRound = 5;
        // The backoff between rounds. It grows further for a client that still has a server.
        public const double MinRoundPauseMs = 250;
        public const double MaxRoundPauseMs = 2000;
        public const double MaxConnectedPauseMs = 8000;
        // The time for one attempt to connect, which doubles with each round.
        public const double MinDialTimeoutMs = 1000;
        public const double MaxDialTimeoutMs = 4000;
        // How long an attempt to connect has to itself. That doubles with each that is still under
        // way, so a crowd that makes handshakes slow doesn't also multiply them.
        public const double MinStaggerMs = 200;
        public const double MaxStaggerMs = 1000;
        // Clients with the same reason to move wait for a random part of these times.
        public const double RebalanceSpreadMs = 3000;
        public const double LeaveSpreadMs = 1000;
        public const double HomeSpreadMs = 250;
        // How long an address is avoided after trouble. It lets gossip stop recommending a dead server.
        public const double AvoidForMs = 8000;
        // How often a recommended server is tried in vain before it is taken for retired.
        public const int MaxStrikes = 2;
        // A client that is in another region never gives up on its own, while that has a server that is recommended. It waits longer after each failure, up to this.
        public const double MaxHomePauseMs = 30000;
        // The least time between two attempts to leave an impaired server, or a region that serves nothing.
        public const double FleeEveryMs = 10000;
        // After leaving so many servers in a row that answered but served nothing, a client takes the fault
        // to be its region's or its objects'. Until a call succeeds, it then leaves only one in each hopEvery,
        // and tries other regions once in each fleeEvery.
        public const int FreeHops = 2;
        public const double HopEveryMs = 30000;
        public const double TakeBackPauseMs = 10000;
        // The bounds on how long answers may be missing before the server is pinged.
        public const double MinOverdueMs = 100;
        public const double MaxOverdueMs = 1000;
        // The bounds on how long that ping may take.
        public const double MinPingWaitMs = 200;
        public const double MaxPingWaitMs = 5000;
        // After this, a round trip and twice the deviation of calls, a standby connection is opened. That is done once in hiccupMemory at most.
        public const double MinStandbyWaitMs = 30;
        public const double HiccupMemoryMs = 3000;
        // The age of a connection at which a ping measures its round trip again. That is repeated whenever the age has doubled.
        public const double RemeasureAfterMs = 3000;
        // To leave throws a slow upload away. So the ping may also take as long as that has, up to this.
        public const double MaxUploadPauseMs = 2000;
        // How long a connection that only watches may be silent before it is pinged.
        public const double WatchQuietMs = 700;
        // Each alarm within this time of the last doubles the waits, so that a slow cluster isn't also swamped by moves.
        public const double AlarmMemoryMs = 15000;
        // Alarms lengthen no wait beyond this, which leaves a call time to finish at another server.
        public const double MaxAlarmWaitMs = 2000;
        // How long a connection may be silent before a write waits for a ping: without a reading of the cluster clock, and with one.
        public const double QuietAfterMs = 2000;
        public const double StaleClockAfterMs = 60000;
        // How long a write that can't be retried waits on a server that has gone silent.
        public const double SilentTimeoutMs = 10000;
        // A server that is cut off from its peers answers pings, but holds requests. It is left when nothing has succeeded for this long,
        public const double MinStallMs = 1500;
        public const double MaxStallMs = 30000;
        // or when so many calls in a row have each taken this long to fail.
        public const int MaxSlowFailures = 3;
        public const double SlowFailureMs = 500;
        // A server that is very slow is left once so many answers in a row, over at least slowSpell, have each taken slowAnswer.
        public const int MinSlowAnswers = 5;
        public const double SlowAnswerMs = 1000;
        public const double SlowSpellMs = 3000;
        // It is avoided for this long. The whole region may be slow, so a client leaves only one such server in each hopEvery.
        public const double AvoidSlowForMs = 60000;
        // A page of a listing may just be slow, so it doesn't count. A read is made beside it this often instead.
        public const double ListProbeMs = 1000;
        // Every routing client hears of a new server at the same moment, and waits for a random part of this.
        public const double LinkSpreadMs = 250;
        // The backoff after a link has failed, and the time for an attempt to make one.
        public const double MinRelinkMs = 250;
        public const double MaxRelinkMs = 8000;
        public const double LinkTimeoutMs = 4000;
    }
}
