using System;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// A frozen server, or a machine that has vanished, closes no socket. So when answers are overdue the client
    /// pings, and when the ping is overdue too it looks for another server. It moves only if that
    /// answers first, which is why these times can be short.
    ///
    /// A ping must be given long, as it may be the client's own link that is slow. Another server can tell the two apart.
    /// So when a ping is a little late, the client opens a standby connection. If that is answered first, the client moves at once.
    /// As soon as the first server answers, the standby is closed, which spares the handshakes after a stall of every server.
    /// </summary>
    sealed class Watchdog
    {
        // A tick that is this late means that it was this process that stood still.
        const double StoodStillMs = 100;
        const string Silent = "the server stopped answering";

        readonly Connection connection;
        readonly Loop loop;
        readonly Pace pace;
        // Something has been asked since the last bytes came. Only bytes clear this: callers who give
        // up sooner than the watchdog does mustn't keep a client on a frozen server.
        bool asked;
        bool pinged;
        double measuredAge; // the connection's, at the latest ping of Remeasure
        double standbyAt; // when the ping is late enough for a standby, or 0
        bool doubts; // that time has passed, and nothing has come
        Action onHeard; // is called once, when bytes next come
        bool outrun; // and the standby has been answered
        bool midFrame; // bytes have come since the last whole frame
        double movingAt; // when more of an unfinished frame last came. Answers may be behind that frame
        ulong pingId;
        double quietSince, pingedAt, succeededAt, tickedAt = Time.Now, judgeFrom;
        int slowFailures;
        int shortCalls; // that have been cut short, one after another, since the last success
        double cutShortAt;
        // A run of slow answers: how many, since when, and how much of that time was spent in the middle of frames.
        int slowAnswers;
        double slowSince, arriving, heardAt;

        public Watchdog(Connection connection, Loop loop, Pace pace)
        {
            this.connection = connection;
            this.loop = loop;
            this.pace = pace;
        }

        public void Expect()
        {
            if (asked) return;
            asked = true;
            quietSince = Time.Now;
        }

        /// <summary>
        /// Sends one ping ahead of a call, once the connection has settled. Until then the round trip is the hello's, which is
        /// far too long if many clients connected at once. It would put off the verdict on a dead server by three times that.
        /// The ping may meet a hiccup too, so there is another each time that the connection's age has doubled.
        /// </summary>
        public void Remeasure()
        {
            var age = Time.Now - connection.OpenedAt;
            if (pinged || age <= Math.Max(Rules.RemeasureAfterMs, 2 * measuredAge)) return;
            measuredAge = age;
            pingedAt = Time.Now;
            pingId = connection.Ping();
        }

        public void Heard()
        {
            if (midFrame) arriving += (movingAt = Time.Now) - heardAt;
            heardAt = Time.Now;
            midFrame = true;
            asked = pinged = doubts = outrun = false;
            standbyAt = 0;
            quietSince = Time.Now;
            var then = onHeard;
            onHeard = null;
            then?.Invoke();
        }

        /// <summary>Calls then once the server is no longer in doubt.</summary>
        public void WhenHeard(Action then)
        {
            if (doubts) onHeard = then;
            else then();
        }

        /// <summary>Notes that a standby has been answered. The server is given up if it is still silent.</summary>
        public void Outrun()
        {
            if (!doubts) return;
            outrun = true;
            GiveUp();
        }

        public void Uploading(ulong first)
        {
            if (pingId >= first) pingedAt = Time.Now;
        }

        public void Answered(ulong id)
        {
            midFrame = false;
            if (id == 0 || id != pingId) return;
            pace.Echoed(Time.Now - pingedAt);
            if (connection.Retired || !pace.AlarmedSince(pingedAt)) return;
            pingedAt = Time.Now; // it may have measured only a hiccup
            pingId = connection.Ping();
        }

        /// <summary>Learns from the answer to a read or write. A server that is cut off from its peers fails them slowly.</summary>
        public bool KeepsFailing(Code code, double took)
        {
            // If another call succeeded meanwhile, the server is only busy, and a move would add to its load.
            if (code == Code.Unavailable || code == Code.Unknown) return took > Rules.SlowFailureMs && Time.Now - succeededAt > took && ++slowFailures >= Rules.MaxSlowFailures;
            slowFailures = 0;
            succeededAt = Time.Now;
            shortCalls = 0;
            pace.Answered(took);
            return false;
        }

        /// <summary>Counts a call that has been cut short, and returns whether that has happened several times in a row.</summary>
        public bool KeepsCuttingShort(double started)
        {
            if (started < Math.Max(succeededAt, cutShortAt)) return false;
            cutShortAt = Time.Now;
            return ++shortCalls >= Rules.MaxSlowFailures;
        }

        /// <summary>Learns from the answer to a read or write. If frames were arriving for half of the time, then it is the client's own link that is slow.</summary>
        public bool IsVerySlow(double took)
        {
            if (took < Rules.SlowAnswerMs) slowAnswers = 0;
            else if (++slowAnswers == 1)
            {
                slowSince = Time.Now;
                arriving = 0;
            }
            return slowAnswers >= Rules.MinSlowAnswers && Time.Now - slowSince > Math.Max(Rules.SlowSpellMs, 2 * arriving);
        }

        /// <summary>Returns false once there is nothing more to watch over.</summary>
        public bool Tick()
        {
            if (connection.Life.IsCancellationRequested || outrun) return false;
            // What arrived while this process stood still must be read before judging.
            if (Time.Now - tickedAt > StoodStillMs) judgeFrom = Time.Now + StoodStillMs;
            if ((tickedAt = Time.Now) < judgeFrom || !IsSilent()) return true;
            GiveUp();
            return false;
        }

        void GiveUp()
        {
            doubts = false;
            pace.Alarm();
            if (pinged && connection.Patience > 0) loop.Start(OutlastPause);
            else if (pinged && !outrun && !connection.Retired) loop.Start(OutlastOthers);
            else connection.GiveUp(Silent);
        }

        /// <summary>Leaves the calls here until another connection works, since it may be the client's own link that is congested. See the Go client's shelf.go.</summary>
        async Task OutlastOthers()
        {
            var wanted = new CancellationTokenSource();
            onHeard += wanted.Cancel;
            using (connection.Life.Register(wanted.Cancel))
            using (var deadline = new Deadline(Rules.SilentTimeoutMs, wanted.Token))
                if (pinged) await connection.AwaitAnother(Silent, deadline.Token);
            if (pinged || !connection.TakeBack()) connection.GiveUp(Silent);
            else loop.Every(Tick);
        }

        /// <summary>Keeps a slow upload until another connection works, since it may be the client's own link that has paused. TCP may then take as long again to send what was lost.</summary>
        async Task OutlastPause()
        {
            var began = Time.Now;
            await connection.RetireForAnother(Silent);
            await Time.Sleep(Math.Min(Time.Now - began, connection.Patience), connection.Life);
            if (pinged) connection.GiveUp(Silent);
            else loop.Every(Tick);
        }

        bool IsSilent()
        {
            var now = Time.Now;
            if (standbyAt != 0 && now >= standbyAt)
            {
                doubts = now - standbyAt <= Rules.MinStandbyWaitMs; // or it was this process that stood still
                standbyAt = 0;
                if (doubts) connection.Doubt();
            }
            if (pinged) return now - pingedAt > pace.PingWait + connection.Patience;
            // A server that is cut off from its peers answers pings, but holds requests until they time out.
            var cutoff = now - pace.Stall;
            if (now - succeededAt > Rules.SlowFailureMs && movingAt < cutoff && connection.HasWaitedSince(cutoff) && succeededAt < cutoff && pace.MayHop()) return true;
            var urgent = asked || connection.AwaitsAnswers;
            if (urgent ? now - quietSince > pace.Overdue : connection.AwaitsEvents && now - quietSince >= Rules.WatchQuietMs)
            {
                asked = pinged = true;
                pingedAt = now;
                if (connection.AwaitsAnswers && connection.Patience == 0) standbyAt = now + pace.StandbyWait;
                pingId = connection.Ping();
            }
            return false;
        }
    }

    /// <summary>What a client has measured of its servers' speed, and the waits that follow from it.</summary>
    sealed class Pace
    {
        double mean, deviation, lastAlarm, lastHop;
        double lapsedAt = double.NegativeInfinity, stoodByAt = double.NegativeInfinity;
        int alarms;
        int hops; // servers left for failing calls, since a call last succeeded
        readonly Action onStranded;

        /// <summary>A further server has failed since, and other regions are yet to be tried.</summary>
        public bool Stranded;

        public Pace(Action onStranded)
        {
            this.onStranded = onStranded;
        }

        /// <summary>Of the latest hello or ping.</summary>
        public double RoundTrip { get; private set; }

        /// <summary>The name of the latest answer or event, on any connection.</summary>
        public string ServedName { get; private set; }

        public double Overdue => Math.Min(Math.Max(Math.Max(mean + 4 * deviation, mean * 1.5), Rules.MinOverdueMs), Rules.MaxOverdueMs);
        public double PingWait => Math.Min(AfterAlarms(Rules.MinPingWaitMs + 3 * RoundTrip), Rules.MaxPingWaitMs);
        /// <summary>How long a ping may take before a second server is tried.</summary>
        public double StandbyWait => AfterAlarms(Rules.MinStandbyWaitMs + RoundTrip + 2 * deviation);
        public double Stall => Math.Min(AfterAlarms(Math.Max(Rules.MinStallMs, 4 * mean)), Rules.MaxStallMs);

        /// <summary>Whether a call was waiting when the client left a silent server, or found the next. That one was opened at the given time.</summary>
        public bool PiledUp(double began, double openedAt) => RecentAlarms > 0 && began < Math.Max(lastAlarm, openedAt);

        public bool AlarmedSince(double time) => alarms > 0 && lastAlarm > time;

        int RecentAlarms => Time.Now - lastAlarm > Rules.AlarmMemoryMs ? 0 : alarms;

        double AfterAlarms(double wait) => Math.Max(wait, Time.Backoff(wait, RecentAlarms, Rules.MaxAlarmWaitMs));

        /// <summary>For a write's attempt, after so many others. The next must wait it out, so it takes only half of the time that the call has left.</summary>
        public double TagRange(int attempts, int bytes, double leftMs)
        {
            var isShort = attempts == 0 && bytes <= Rules.MaxShortRangeBytes && mean > 0 && Time.Now - lapsedAt > Rules.HiccupMemoryMs;
            var least = isShort ? Overdue + Rules.ShortRangeMarginMs : Math.Max(Rules.MinRangeMs, 2 * Overdue);
            var most = Math.Max(Rules.MinRangeMs, Math.Min(Rules.MaxRangeMs, leftMs / 2 - RoundTrip));
            return Time.Backoff(least, attempts, most) + RoundTrip + bytes * Rules.RangePerByteMs;
        }

        /// <summary>Notes that a write was refused because its range had run out.</summary>
        public void Lapsed() => lapsedAt = Time.Now;

        /// <summary>Returns whether to try a second server, and if so counts that.</summary>
        public bool MayStandBy()
        {
            if (Time.Now - stoodByAt <= Rules.HiccupMemoryMs) return false;
            stoodByAt = Time.Now;
            return true;
        }

        public void Echoed(double took)
        {
            if (took <= Rules.MaxPingWaitMs) RoundTrip = Math.Min(took, Rules.MaxRangeMs); // a longer one has spanned a nap
        }

        /// <summary>Smooths the time of a read or write as TCP does.</summary>
        public void Answered(double took)
        {
            Served();
            if (mean == 0)
            {
                mean = took;
                deviation = took / 4;
            }
            deviation += (Math.Abs(took - mean) - deviation) / 4;
            mean += (took - mean) / 8;
            RoundTrip = Math.Min(RoundTrip, mean + 4 * deviation); // a slower hello or ping was held up by its server
        }

        /// <summary>Remembers the last name that was served. A refusal forgets it, as a probe may be refused too.</summary>
        public void NoteAnswer(string name, Code code)
        {
            if (code != Code.Unavailable && code != Code.Unknown) ServedName = code == Code.Invalid || code == Code.Denied ? null : name;
        }

        /// <summary>Notes an answer or a watch's event.</summary>
        public void Served()
        {
            hops = 0;
            Stranded = false;
        }

        /// <summary>Returns whether to leave a server that answers but serves nothing, and if so counts that.</summary>
        public bool MayHop()
        {
            if (hops >= Rules.FreeHops && Time.Now - lastHop < Rules.HopEveryMs)
            {
                Stranded = true;
                onStranded();
                return false;
            }
            hops++;
            lastHop = Time.Now;
            return true;
        }

        public void Alarm()
        {
            alarms = RecentAlarms + 1;
            lastAlarm = Time.Now;
        }
    }
}
