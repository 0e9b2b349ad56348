using System;
using System.Collections.Generic;

namespace Theseus.Internal
{
    /// <summary>The calls on one name, once there has been more than one at a time.</summary>
    sealed class Line
    {
        public readonly List<Call> Waiting = new List<Call>();
        /// <summary>The calls that have the turn. One request stands for them all.</summary>
        public readonly List<Call> Group = new List<Call>();
        /// <summary>That request's sender. Its Flight leads to the requests that follow it.</summary>
        public Call Head;
        /// <summary>A request of the chain has failed, so nothing more follows.</summary>
        public bool Broken;
        /// <summary>Counts the calls so far, and those that had been made when the group got the turn.</summary>
        public int Made, MadeAtTurn;
        /// <summary>What the latest call found or left. Its request was sent after the first Covers calls had been made, so it is a valid answer to any read among those.</summary>
        public State Last;
        public int Covers;
        /// <summary>A condition was judged on Last, so the token has the rights for one.</summary>
        public bool Judged;
        public bool Advancing;

        public Line Cleared()
        {
            Head = null;
            Broken = Judged = false;
            Made = MadeAtTurn = Covers = 0;
            Last = default(State);
            return this;
        }

        public MergedWrite MergedInto(Call call)
        {
            var sender = Head;
            for (var next = Head.Flight?.Next; next != null && next.Group[0].Number <= call.Number; next = next.Next) sender = next.Sender;
            return (MergedWrite)sender;
        }
    }

    /// <summary>
    /// A client's calls on one object take effect in the order in which they were made: see "Order" in docs/protocol.md.
    ///
    /// One call on each name has the turn, and the later ones wait in a line. A write is sent in its turn, or in a chain. A read
    /// is sent at once, and its answer is checked in its turn. Waiting writes are merged, so a line empties in a round
    /// trip or two however fast it fills.
    /// </summary>
    sealed class Order
    {
        readonly Loop loop;
        readonly Sightings sightings;
        readonly Dictionary<string, Call> turns = new Dictionary<string, Call>();
        readonly List<Call> calls = new List<Call>(); // all that aren't over, and some that have just ended
        readonly List<Call> held = new List<Call>(); // writes that have succeeded, and wait for a place
        readonly Pool<Line> lines = new Pool<Line>();
        readonly Pool<Flight> flights = new Pool<Flight>();
        readonly Pool<MergedWrite> mergedWrites = new Pool<MergedWrite>();
        readonly Uplink uplink = new Uplink();
        readonly Func<bool> tick;
        readonly Predicate<Call> retire;

        public Order(Loop loop, Sightings sightings)
        {
            this.loop = loop;
            this.sightings = sightings;
            tick = Tick;
            retire = Retire;
        }

        public void Join(Call call)
        {
            if (call.Asked.Owner?.BeginPut() == false)
            {
                Answer(call, default(State), new NotOwnerException());
                return;
            }
            if (calls.Count + held.Count == 0) loop.Every(tick);
            calls.Add(call);
            if (!call.Asked.IsWrite || call.Asked.Update.Condition != null || call.Asked.Update.Verb == Verb.Expire) call.View = sightings.Open(Reader.Call, call.Name);
            Call ahead;
            if (!turns.TryGetValue(call.Name, out ahead))
            {
                turns.Add(call.Name, call);
                call.Phase = Phase.HasTurn;
                if (call.Asked.IsAdd) sightings.Pin(call.Name);
                call.Send(call.Asked);
                return;
            }
            if (ahead.Line == null)
            {
                (ahead.Line = lines.Take()).Head = ahead;
                ahead.Line.Group.Add(ahead);
            }
            call.Line = ahead.Line;
            call.QueuedAt = Time.Now;
            call.Number = ++call.Line.Made;
            call.Line.Waiting.Add(call);
            if (!call.Asked.IsWrite) call.Send(call.Asked);
            else if (call.Line.Waiting.Count == 1) Extend(call.Line);
        }

        /// <summary>Fails a call that doesn't have the turn.</summary>
        public void Leave(Call call, Exception error)
        {
            if (call.Phase == Phase.Queued) call.Line.Waiting.Remove(call);
            Answer(call, default(State), error);
        }

        /// <summary>Takes the end of a call's request. A verdict that nothing changes is an error with a state.</summary>
        public void Ended(Call call, State state, Exception error)
        {
            var line = call.Line;
            if (error == null && call.Asked.MayChain) uplink.Answered(call.Asked, call.RunMs);
            var reads = call.Asked.IsWrite ? error is ConditionFailedException : error == null && line == null;
            if (reads && !call.ReadAgain && call.View?.Admit(state) == false) AskAgain(call);
            else if (line == null)
            {
                turns.Remove(call.Name);
                sightings.Unpin(call.Name);
                Answer(call, state, error);
            }
            else if (call.Phase != Phase.HasTurn && error != null) Leave(call, error);
            else if (call.Phase != Phase.HasTurn) call.Held = new HeldAnswer { State = state };
            else if (call.Asked.IsWrite || call.ReadAgain || error != null) Settle(call, state, error, line.MadeAtTurn);
            else Check(call, state);
        }

        /// <summary>Decides, in a read's turn, whether the answer that it got is in order.</summary>
        void Check(Call read, State found)
        {
            var line = read.Line;
            var last = line.Last;
            var comparable = (found.Version == "") == (last.Version == "");
            if (last.Version == null || comparable && string.CompareOrdinal(found.Version, last.Version) >= 0) SettleRead(read, found);
            // If the read found an older version, then the last became current after the read began.
            else if (!last.Partial && (comparable || line.Covers >= read.Number)) SettleRead(read, last.Copy());
            else AskAgain(read);
        }

        void SettleRead(Call read, State state)
        {
            if (read.View.Admit(state)) Settle(read, state, null, 0);
            else AskAgain(read);
        }

        /// <summary>Repeats, in its turn, a call that has changed nothing. Its answer was out of order, or a watch or a place had overtaken it.</summary>
        void AskAgain(Call call)
        {
            call.ReadAgain = true;
            sightings.Pin(call.Name); // or events might overtake it again for ever
            call.Send(call.Asked);
        }

        /// <summary>Ends a call's turn, and that of the calls that were merged into it.</summary>
        void Settle(Call sender, State state, Exception error, int covers)
        {
            var line = sender.Line;
            var group = line.Group;
            var kind = (error as TheseusException)?.Error ?? Error.Unavailable;
            // A refusal, such as an overflow, may not hold for each of the writes by itself.
            var split = group.Count > 1 && kind != Error.Unavailable && kind != Error.Unknown;
            line.Broken |= error != null;
            if (state.Version != null && !split && line.Waiting.Count > 0) Remember(line, state, covers, sender.Asked.Update.Condition?.Kind > 0);
            if (error == null) Merge.ShareOut(group, state, this);
            for (int i = 0, again = 0; error != null && i < group.Count; i++)
            {
                var call = group[i];
                if (kind == Error.Unknown && !call.Asked.IsWrite) Answer(call, default(State), Merge.NoState()); // its own answer may show a later write
                else if (kind == Error.Unknown || i == group.Count - 1 && !split && error != Exchange.OutdatedError || error == Flight.FollowedError) Answer(call, state, error);
                else if (call.Phase != Phase.Over)
                {
                    call.Phase = Phase.Queued;
                    call.Alone |= split;
                    while (again < line.Waiting.Count && line.Waiting[again].Number < call.Number) again++;
                    line.Waiting.Insert(again++, call);
                }
            }
            if (sender is MergedWrite) sender.Phase = Phase.Over;
            group.Clear();
            if (sender.Flight?.Next != null) sender.Flight.Readers?.Ring();
            else sightings.Unpin(sender.Name);
            Advance(line, sender.Name);
        }

        static void Remember(Line line, State state, int covers, bool judged)
        {
            if (state.Partial && state.Version == "") state.Version = "ff"; // above every version, so that the next read is made again
            if (line.Last.Partial || state.Partial || state.Version != line.Last.Version)
            {
                line.Last = state.Copy();
                line.Covers = 0;
                line.Judged = false;
            }
            line.Judged |= judged;
            line.Covers = Math.Max(line.Covers, covers);
        }

        /// <summary>Gives the turn to the next group. Many turns can end at once, so this loops instead of recursing.</summary>
        void Advance(Line line, string name)
        {
            if (line.Advancing) return;
            line.Advancing = true;
            while (line.Group.Count == 0 && line.Head.Flight?.Next != null) Promote(line, line.Head.Flight.Next);
            while (line.Group.Count == 0 && line.Waiting.Count > 0)
            {
                var count = Merge.Mergeable(line.Waiting);
                TakeGroup(line, count, line.Group);
                line.Broken = false;
                line.MadeAtTurn = line.Made;
                var sender = line.Group[count - 1];
                if (count > 1 && !sender.Over) calls.Add(sender = mergedWrites.Take().For(line, line.Group));
                turns[name] = line.Head = sender;
                sender.Flight = null;
                sender.Late = count == 1 && line.Waiting.Count > 0 && sender.Deadline - Time.Now < Time.Now - sender.QueuedAt;
                if (sender.Asked.IsAdd || count > 1 && line.Group.Exists(call => !call.Asked.IsWrite)) sightings.Pin(name);
                sender.Phase = Phase.HasTurn;
                if (count == 1 && FailsOnLast(line, sender)) SettleFailure(sender, line.Last.Copy());
                else if (sender.Asked.IsWrite) sender.Send(Merge.RequestFor(line.Group));
                else if (sender.Held != null) Check(sender, sender.Held.State);
            }
            line.Advancing = false;
            if (line.Group.Count > 0) Extend(line);
            else if (turns.Remove(name)) lines.Give(line.Cleared());
        }

        /// <summary>A write needs no request if its condition fails on what an earlier conditional write found or left, after this one had been made.</summary>
        static bool FailsOnLast(Line line, Call call) =>
            line.Judged && !line.Last.Partial && line.Covers >= call.Number && call.Asked.Update.Condition?.FailsOn(line.Last) == true && call.View?.Admit(line.Last.Copy()) == true;

        void SettleFailure(Call call, State found) => Settle(call, found, new ConditionFailedException(found.ToEntry()), 0);

        static void TakeGroup(Line line, int count, List<Call> group)
        {
            for (var i = 0; i < count; i++)
            {
                group.Add(line.Waiting[i]);
                line.Waiting[i].Phase = Phase.Merged;
            }
            line.Waiting.RemoveRange(0, count);
        }

        /// <summary>Sends the group at the front of the line, if that may follow the requests under way.</summary>
        void Extend(Line line)
        {
            int count;
            var tail = Chain.Tail(line, flights, out count);
            if (tail == null || line.Waiting[count - 1].Over) return;
            if (!uplink.HasRoom(line.Waiting[count - 1].Asked)) return;
            var flight = tail.Next = flights.Take();
            TakeGroup(line, count, flight.Group);
            var sender = flight.Sender = mergedWrites.Take().For(line, flight.Group);
            sender.Flight = flight;
            uplink.AddFollower(sender.Asked);
            if (!sender.Asked.IsUpdate) sender.Deadline = Math.Max(sender.Deadline, tail.Sender.Deadline);
            flight.After = tail.First;
            flight.MadeAtTurn = line.Made;
            if (sender.Asked.IsAdd) tail.Readers = sightings.Repin(sender.Name);
            calls.Add(sender);
            sender.Send(Merge.RequestFor(flight.Group));
        }

        /// <summary>Gives the turn to a follower, which may have its result already.</summary>
        void Promote(Line line, Flight follower)
        {
            uplink.RemoveFollower(follower.Sender.Asked);
            line.Group.AddRange(follower.Group);
            line.MadeAtTurn = follower.MadeAtTurn;
            follower.Group.Clear();
            turns[follower.Sender.Name] = line.Head = follower.Sender;
            follower.Sender.Phase = Phase.HasTurn;
            ((MergedWrite)follower.Sender).EndIfNotNeeded();
            follower.Sender.Land();
        }

        public void Answer(Call call, State state, Exception error)
        {
            if (call.Phase == Phase.Over) return;
            call.Phase = Phase.Over;
            call.Withdraw();
            if (call.View != null) sightings.Close(call.View);
            call.View = null;
            var until = error == null && call.Asked.IsWrite && !call.Asked.IsAdd ? sightings.HeldUntil(call.Name) : 0;
            if (until > 0)
            {
                call.Held = new HeldAnswer { State = state, Until = until };
                held.Add(call);
            }
            else Show(call, state, error);
        }

        void Show(Call call, State state, Exception error)
        {
            if (Shows(state, error) && sightings.Barriers.Holding) ShowInOrder(call, state, error);
            else ShowNow(call, state, error);
        }

        public static bool Shows(State state, Exception error) => state.Version != null && (error == null || error is ConditionFailedException || state.Partial && state.Version != "");

        // A method of its own, since its closure is garbage.
        void ShowInOrder(Call call, State state, Exception error) =>
            sightings.Barriers.Pass(call, new Dictionary<string, State> { [call.Name] = state }, call.Began, () => ShowNow(call, state, error));

        public void Note(Call call, State state) => sightings.NoteCall(call.Name, state, call.Began);

        void ShowNow(Call call, State state, Exception error)
        {
            if (Shows(state, error)) call.NoteAnswer(sightings, state);
            call.Complete(state, error);
            call.Asked.Owner?.EndPut();
        }

        bool Tick()
        {
            for (var i = 0; i < calls.Count; i++) // a tick can add a call
                if (calls[i].Phase != Phase.Over) calls[i].Tick();
            calls.RemoveAll(retire);
            if (held.Count > 0) held.RemoveAll(Release);
            return calls.Count + held.Count > 0;
        }

        bool Retire(Call call)
        {
            if (call.Phase != Phase.Over) return false;
            if (call.Flight != null) flights.Give(call.Flight.Cleared());
            call.Flight = null;
            var merged = call as MergedWrite;
            if (merged != null) mergedWrites.Give(merged.Cleared());
            return true;
        }

        bool Release(Call call)
        {
            if (!call.Over && Time.Now < call.Held.Until && sightings.HeldUntil(call.Name) > 0) return false;
            Show(call, call.Held.State, null);
            return true;
        }
    }
}
