using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// Keeps a client connected to a good server: see "Choosing a server" in docs/protocol.md. A search goes in
    /// rounds. The first tries a few of the servers that were last recommended. Later ones start again from the
    /// stable name, so a client that slept through any number of replacements needs two.
    /// </summary>
    sealed class Steering
    {
        const string IsClosed = "the client is closed";

        /// <summary>Why a client looks for another server.</summary>
        enum Reason
        {
            None,
            Rebalance, // a better server of the same region is recommended
            Follow, // the same, because the client has walked to another place
            GoHome, // this one is in another region
            Leave, // this one is leaving, or can't serve
            StandBy, // this one has yet to answer a ping. The client moves only if another answers first
            Flee, // this one is slow to reach its peers
            Escape, // several in a row have failed the calls, so their region may be cut off
            Reconnect, // there is none
        }

        readonly Loop loop;
        readonly Action<bool> onConnectionChange;
        readonly StableName name;
        readonly Directory directory;
        readonly Dialer dialer;
        readonly Func<string, Task> touch;
        readonly Dictionary<string, Unsettled> unsettled = new Dictionary<string, Unsettled>(); // by space
        readonly CancellationTokenSource life = new CancellationTokenSource();
        readonly Bell changed = new Bell();
        readonly HashSet<Connection> connections = new HashSet<Connection>(); // current, and those that still owe answers
        volatile Connection current;
        string trouble = "";
        bool warned;
        bool told = true; // what the application has last been told of Connected
        Task telling = Task.CompletedTask;
        Advice fled; // the last that the client has tried to flee from
        Connection standbyFor; // for which a standby is wanted
        Connection slow; // that is being left for its slow answers
        CancellationTokenSource reconnecting; // ends the search for a server, while there is none
        double fledAt = -Rules.FleeEveryMs, leftSlowAt = -Rules.HopEveryMs;
        // A refusal that trying again won't change: in the round under way, and in the last if that found no server.
        TheseusException roundRefusal, refusal;
        bool excuse; // the first refusal after a connection doesn't count: the token may have lapsed while the device slept in mid-round

        public readonly Tokens Tokens;
        public readonly Pace Pace;
        public readonly Freshest Freshest = new Freshest();
        public readonly RetryBudget Budget = new RetryBudget();

        public Loop Loop => loop;

        public Steering(string target, Options options, Loop loop, Func<string, Task> touch)
        {
            this.loop = loop;
            onConnectionChange = options.OnConnectionChange;
            Pace = new Pace(changed.Ring);
            this.touch = touch;
            name = new StableName(target);
            directory = new Directory(options.Region);
            Tokens = new Tokens(this, loop, options.Token);
            dialer = new Dialer(this, directory, options, loop);
        }

        // Any thread may use these four.
        public bool Connected => current != null && !life.IsCancellationRequested;
        public Server Server => current?.Server;
        public CancellationToken Life => life.Token;
        public void Stop() => life.Cancel();

        /// <summary>Takes new requests; null while there is none.</summary>
        public Connection Connection => current;

        /// <summary>Why waiting for a connection is no use, or null.</summary>
        public TheseusException Refusal => life.IsCancellationRequested ? new TheseusException(Error.Unavailable, IsClosed)
            : current == null && refusal != null ? new TheseusException(refusal.Error, refusal.Message) : null;

        public string Unreachable => "no server of " + name + " answered" + (trouble == "" ? "" : " (" + trouble + ")");

        /// <summary>The first search has nobody to wait for, so it goes to the recommended server at once.</summary>
        public async Task Start(Deadline deadline)
        {
            for (var round = 1; !await Search(Reason.Reconnect, round, deadline.Token); round++)
            {
                if (refusal != null) throw refusal;
                await Time.Sleep(Time.Jitter(Time.Backoff(Rules.MinRoundPauseMs, round - 1, Rules.MaxRoundPauseMs)), deadline.Token);
                if (deadline.Over) throw deadline.GaveUp(Unreachable);
            }
            var reason = WhyMove();
            if (reason == Reason.Rebalance || reason == Reason.GoHome) await Search(reason, 0, deadline.Token);
            Steer().Detach();
        }

        /// <summary>Waits for a connection that takes requests. Returns null if stop comes first.</summary>
        public async Task<Connection> Current(CancellationToken stop)
        {
            for (; ; await changed.Wait(stop))
            {
                if (Refusal != null) throw Refusal;
                if (current != null || stop.IsCancellationRequested) return current;
            }
        }

        /// <summary>Each space has room of its own, so that a dark one holds up no other.</summary>
        public Unsettled UnsettledOf(string qualifiedName)
        {
            Unsettled writes;
            var head = Requests.Head(qualifiedName);
            if (!unsettled.TryGetValue(head, out writes)) unsettled.Add(head, writes = new Unsettled(loop, touch, Life));
            return writes;
        }

        public void Advised(Connection connection)
        {
            // With nowhere else to go, even a server that was given up on is worth hearing.
            if (current != null && current != connection) return;
            directory.Learn(connection.Advice);
            if (connection.Advice.Move || connection.Advice.Impaired || connection.Distrusted) Avoid(connection);
            changed.Ring();
        }

        /// <summary>Asks for a standby, if the client's region has another server. To go abroad costs more than a hiccup does.</summary>
        public void Doubted(Connection connection)
        {
            if (connection != current || !directory.HasNeighbour(connection.Server) || !Pace.MayStandBy()) return;
            standbyFor = connection;
            changed.Ring();
        }

        /// <summary>Returns whether to leave a server that is very slow, as it does if the client's region has another. That server is then avoided for longer.</summary>
        public bool MayLeaveSlow(Connection connection)
        {
            if (connection != current || Time.Now - leftSlowAt < Rules.HopEveryMs || !directory.HasNeighbour(connection.Server)) return false;
            leftSlowAt = Time.Now;
            slow = connection;
            directory.Avoid(connection.Server.Address, Rules.AvoidSlowForMs);
            return true;
        }

        /// <summary>Stops new requests from going to a connection.</summary>
        public void Lost(Connection connection, string why)
        {
            if (connection != current) return;
            current = null;
            trouble = connection.Address + ": " + why;
            Avoid(connection);
            changed.Ring();
        }

        public async Task AwaitAnother(Connection silent, string why, CancellationToken stop)
        {
            for (Lost(silent, why); current == null && Refusal == null && !stop.IsCancellationRequested;) await changed.Wait(stop);
        }

        /// <summary>Returns false if another connection has taken the place of one that was silent.</summary>
        public bool TakeBack(Connection connection)
        {
            if (current != null) return current == connection;
            current = connection;
            refusal = null;
            BlameSelf(Rules.TakeBackPauseMs);
            reconnecting?.Cancel();
            changed.Ring();
            return true;
        }

        /// <summary>Has calls wait for a connection again, since it was another token that was refused.</summary>
        public void Excuse()
        {
            if (current != null) return;
            refusal = null;
            excuse = true;
        }

        public void Closed(Connection connection) => connections.Remove(connection);

        /// <summary>Notes a failed attempt to connect.</summary>
        public void Failed(string address, Exception error)
        {
            trouble = address + ": " + error.Message;
            if (error is TheseusException) roundRefusal = (TheseusException)error;
            directory.Failed(address);
        }

        async Task Steer()
        {
            var planned = Reason.None;
            var round = 0;
            double due = 0;
            while (!life.IsCancellationRequested)
            {
                TellConnected();
                var reason = WhyMove();
                if (reason != planned)
                {
                    planned = reason;
                    round = 0;
                    due = Time.Now + Delay(reason, round);
                }
                if (reason == Reason.None)
                {
                    WarnIfAway();
                    await (directory.BetterLater(current.Server) ? changed.Wait(Rules.AvoidForMs / 4, Life) : changed.Wait(Life));
                }
                else if (Time.Now < due) await changed.Wait(due - Time.Now, Life);
                else
                {
                    if (reason == Reason.Flee) fled = current.Advice;
                    if (reason == Reason.Flee || reason == Reason.Escape)
                    {
                        fledAt = Time.Now;
                        round = 0;
                    }
                    round = await Search(reason, round, Life) ? 0 : round + 1;
                    if (reason == Reason.Leave) StayIfSlow();
                    due = Time.Now + Delay(reason, round);
                }
            }
            foreach (var connection in connections.ToList()) connection.Close(IsClosed);
            changed.Ring();
            TellConnected();
        }

        void TellConnected()
        {
            if (told != Connected && onConnectionChange != null) telling = Tell(telling, told = !told);
        }

        /// <summary>Waits for the callback before, since the thread pool could otherwise swap the two.</summary>
        async Task Tell(Task before, bool connected)
        {
            await before;
            await loop.CallBack(() => onConnectionChange(connected), CancellationToken.None);
        }

        Reason WhyMove()
        {
            if (current == null) return Reason.Reconnect;
            if (current == standbyFor) return Reason.StandBy;
            if (current.Advice.Move || current.Distrusted) return Reason.Leave;
            if (Pace.Stranded) return Reason.Escape;
            if (current.Advice.Impaired) return current.Advice == fled ? Reason.None : Reason.Flee;
            var better = directory.Better(current.Server);
            if (better == null) return Reason.None;
            // Those who had settled abroad all hear of their region's return at once, and spread out as for a rebalance.
            if (better.Region == directory.Region && current.Server.Region != directory.Region && !warned) return Reason.GoHome;
            return current.Advice.Hurry ? Reason.Follow : Reason.Rebalance;
        }

        /// <summary>Spreads out clients that have the same reason at the same moment.</summary>
        double Delay(Reason reason, int round)
        {
            if (reason == Reason.Flee || reason == Reason.Escape) return fledAt + Rules.FleeEveryMs - Time.Now;
            if (reason == Reason.Rebalance) return Time.Jitter(Rules.RebalanceSpreadMs);
            if (round > 0) return Time.Jitter(Time.Backoff(Rules.MinRoundPauseMs, round, reason == Reason.Reconnect ? Rules.MaxRoundPauseMs : Rules.MaxConnectedPauseMs));
            return Time.Jitter(reason == Reason.Leave ? Rules.LeaveSpreadMs : reason == Reason.GoHome ? Rules.HomeSpreadMs : 0);
        }

        /// <summary>Says so, once for each stay, when the client has settled in another region.</summary>
        void WarnIfAway()
        {
            var away = current.Server.Region != directory.Region;
            if (away && !warned)
            {
                var listed = directory.Servers.Any(s => s.Region == directory.Region);
                var why = listed ? "has no usable server (" + (trouble == "" ? "they are leaving or slow" : trouble) + ")" : "has no live server, or is misspelt";
                loop.Warn($"region \"{directory.Region}\" {why}; using a server in region \"{current.Server.Region}\"");
            }
            warned = away;
        }

        /// <summary>Makes one round of attempts, and returns whether the client has moved.</summary>
        async Task<bool> Search(Reason reason, int round, CancellationToken stop)
        {
            if (reason == Reason.Escape) return await LeaveRegion(true, stop);
            if (reason == Reason.StandBy) return await StandBy(stop);
            roundRefusal = null;
            Connection found;
            using (var racing = CancellationTokenSource.CreateLinkedTokenSource(stop)) // a lookup may go on after the search
            {
                if (reason == Reason.Reconnect) reconnecting = racing;
                found = await dialer.Race(await Candidates(reason, round, stop), null, Time.Backoff(Rules.MinDialTimeoutMs, round, Rules.MaxDialTimeoutMs), racing.Token);
                reconnecting = null;
            }
            var moved = found != null && Adopt(found, false);
            refusal = current == null && !excuse ? roundRefusal : null;
            if (moved || current == null && roundRefusal != null) excuse = moved;
            changed.Ring();
            return moved;
        }

        /// <summary>Moves only if the current server is still silent when another has answered.</summary>
        async Task<bool> StandBy(CancellationToken stop)
        {
            var old = standbyFor;
            standbyFor = null;
            var wanted = new CancellationTokenSource();
            Connection found = null;
            using (stop.Register(wanted.Cancel))
            {
                old.WhenHeard(wanted.Cancel);
                var others = (await Candidates(Reason.StandBy, 0, wanted.Token)).Where(address => address != old.Server.Address).Take(Rules.FirstRoundWidth).ToList();
                if (others.Count > 0 && !wanted.IsCancellationRequested) found = await dialer.Race(others, null, Rules.MinDialTimeoutMs, wanted.Token);
            }
            if (found == null) return false;
            if (!found.Advice.Move) old.Outrun();
            if (current != null)
            {
                found.Close("the first server has answered");
                return false;
            }
            excuse = Adopt(found, false);
            changed.Ring();
            return true;
        }

        /// <summary>Moves to a server of any other region, unless a call has succeeded meanwhile.</summary>
        async Task<bool> LeaveRegion(bool brief, CancellationToken stop)
        {
            var named = await LookUp(brief, stop);
            if (current == null || !Pace.Stranded) return false;
            var region = current.Server.Region;
            var found = await dialer.Race(directory.Outside(region, named).Take(Rules.LaterRoundWidth).ToList(), region, Rules.MinDialTimeoutMs, stop);
            if (found == null && brief && !named.Any()) return await LeaveRegion(false, stop);
            Pace.Stranded = false;
            if (found == null || !Adopt(found, true)) return false;
            trouble = Dialer.Shunned;
            foreach (var address in directory.Inside(region)) directory.Avoid(address);
            changed.Ring();
            return true;
        }

        async Task<List<string>> Candidates(Reason reason, int round, CancellationToken stop)
        {
            if (reason < Reason.Leave) return new List<string> { directory.Better(current.Server)?.Address ?? current.Address };
            var known = directory.Known(round >= Rules.LastResortRound).Take(round == 0 ? Rules.FirstRoundWidth : Rules.LaterRoundWidth).ToList();
            if (round == 0 && known.Count > 0 && !directory.Indirect) return known;
            var named = await LookUp(round == 0 && known.Count > 0, stop);
            var addresses = directory.Candidates(round == 0 && !named.Any() ? name.Latest : named, known);
            return (round > 0 && current == null ? directory.AndUntried(addresses) : addresses).Take(Rules.LaterRoundWidth).ToList();
        }

        /// <summary>It is brief for a client that has other servers to try, since the stable name may have gone dark with its server.</summary>
        async Task<IEnumerable<string>> LookUp(bool brief, CancellationToken stop)
        {
            try
            {
                var lookup = name.LookUp(stop);
                if (!brief) return await lookup;
                lookup.Detach();
                using (var deadline = new Deadline(Rules.MinStaggerMs, stop))
                {
                    if (await Time.Within(lookup, deadline.Token)) return await lookup;
                }
                return Enumerable.Empty<string>();
            }
            catch (Exception e)
            {
                trouble = "looking it up: " + e.Message;
                return Enumerable.Empty<string>();
            }
        }

        /// <summary>Switches to a connection, if it is an improvement.</summary>
        bool Adopt(Connection connection, bool escapes)
        {
            var old = current;
            if (old != null && (connection.Advice.Move || connection.Advice.Impaired && !old.Advice.Move && !old.Distrusted))
            {
                Avoid(connection);
                connection.Close("the server is no better");
                return false;
            }
            if (!connection.Advice.Move) directory.Forgive(connection.Address);
            directory.Learn(connection.Advice);
            directory.Indirect = connection.Address != connection.Server.Address;
            connections.Add(current = connection);
            connection.Start();
            Tokens.Keep(connection).Detach();
            if (old != null && (escapes || old.Advice.Impaired)) old.GiveUp("the server is slow to reach its peers");
            else old?.Retire();
            return true;
        }

        /// <summary>Ends the search for a quicker server, after a round that has found none.</summary>
        void StayIfSlow()
        {
            if (current == null || current != slow) return;
            slow = null;
            current.Trust();
            BlameSelf(Rules.HopEveryMs);
        }

        /// <summary>No other server is quicker, so it is the client or its link that is slow.</summary>
        void BlameSelf(double pauseMs)
        {
            directory.ForgiveAttempts();
            directory.Forgive(current.Address);
            directory.Forgive(current.Server.Address);
            leftSlowAt = Math.Max(leftSlowAt, Time.Now + pauseMs - Rules.HopEveryMs);
        }

        void Avoid(Connection connection)
        {
            directory.Avoid(connection.Address);
            directory.Avoid(connection.Server.Address);
        }
    }
}
