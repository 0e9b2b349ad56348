using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>A round's request or pause. It goes on for as long as any of its calls waits.</summary>
    sealed class RoundStep
    {
        public readonly CancellationTokenSource Life = new CancellationTokenSource();
        public bool Writes;
        public int Calls;
    }

    /// <summary>One call of UpdateAsync.</summary>
    sealed class Updater
    {
        /// <summary>In a context, it ends in the turn of the answer that ends it, so that no event comes between the two.</summary>
        public readonly TaskCompletionSource<Entry> Done = SynchronizationContext.Current == null ? Time.Promise<Entry>() : new TaskCompletionSource<Entry>();
        public readonly Client Client;
        public readonly string Name;
        public readonly TimeSpan? Ttl;
        public readonly Deadline Deadline;
        readonly Func<Entry, byte[]> change;
        readonly ExecutionContext caller = ExecutionContext.Capture();
        Exception thrown;

        /// <summary>What its function has returned in this round.</summary>
        public byte[] Value;
        public Entry Offered; // the object with that value, as the next function sees it
        public bool Alone; // it must not share a write
        // The lock of Updates guards these two.
        public RoundStep Step;
        public bool Left;

        public Updater(Client client, string name, Func<Entry, byte[]> change, TimeSpan? ttl, Deadline deadline)
        {
            Client = client;
            Name = name;
            Ttl = ttl;
            Deadline = deadline;
            this.change = change;
        }

        public void Ask(Entry current)
        {
            var context = SynchronizationContext.Current;
            ContextCallback run = _ =>
            {
                SynchronizationContext.SetSynchronizationContext(context);
                var value = change(Copy(current));
                Value = value == null ? null : Requests.CopyValue(value);
            };
            Value = null;
            thrown = null;
            try
            {
                if (caller == null) run(null);
                else ExecutionContext.Run(caller.CreateCopy(), run, null);
            }
            catch (Exception e)
            {
                thrown = e;
            }
        }

        /// <summary>Is given the object as it was after its function.</summary>
        public void Finish(Entry left)
        {
            if (thrown != null) Done.TrySetException(thrown);
            else Done.TrySetResult(Copy(left));
        }

        public void Fail(Exception error) => Done.TrySetException(error is OperationCanceledException ? Deadline.GaveUp("nothing had been written when the time was up") : error);

        static Entry Copy(Entry entry) => entry?.With((byte[])entry.Value.Clone(), entry.Version);
    }

    /// <summary>
    /// A client's updates of one name would be each other's rivals. So they go in rounds: one read, then each call's function on what
    /// the last has left, and one conditional write. The Go client's updates.go has the rules.
    ///
    /// The rounds run in their callers' context, and not on the loop. Each context has its own.
    /// </summary>
    sealed class Updates
    {
        sealed class Outcome
        {
            public List<Updater> Again = new List<Updater>(); // the calls that need another round
            public ConditionFailedException Lost; // if a rival came first
            public double Began = Time.Now;
            public double? MarginMs; // for the next round, if a call's end has spoilt this one
        }

        // The calls that wait for a round, wherever rounds are running. It is also the lock.
        readonly Dictionary<Tuple<string, SynchronizationContext>, List<Updater>> waiting = new Dictionary<Tuple<string, SynchronizationContext>, List<Updater>>();

        public async Task<Entry> Run(string qualified, Updater call)
        {
            var key = Tuple.Create(qualified, SynchronizationContext.Current);
            bool running;
            lock (waiting)
            {
                if (!(running = waiting.ContainsKey(key))) waiting[key] = new List<Updater>();
                waiting[key].Add(call);
            }
            using (call.Deadline.Token.Register(() => GiveUp(call)))
            {
                if (!running) RunRounds(key).Detach();
                return await call.Done.Task;
            }
        }

        /// <summary>The last that waits for a request ends it, and so learns what it has done.</summary>
        void GiveUp(Updater call)
        {
            RoundStep step;
            bool last;
            lock (waiting)
            {
                call.Left = true;
                last = (step = call.Step) != null && --step.Calls == 0;
            }
            if (last) step.Life.Cancel();
            else if (step?.Writes == true && call.Value != null) call.Fail(new TheseusException(Error.Unknown, "the write that this update shares had not been answered"));
            else call.Fail(new OperationCanceledException());
        }

        /// <summary>Returns the calls of the next round. If there are none, the rounds end.</summary>
        List<Updater> Take(Tuple<string, SynchronizationContext> key, List<Updater> again)
        {
            lock (waiting)
            {
                var all = again.Concat(waiting[key]).Where(call => !call.Left).ToList();
                var count = all.Count > 0 && all[0].Alone ? 1 : all.Count;
                if (count == 0) waiting.Remove(key);
                else waiting[key] = all.Skip(count).ToList();
                return all.Take(count).ToList();
            }
        }

        /// <summary>Returns a token that is cancelled already if none of the calls waits, or if one has left a write.</summary>
        CancellationToken Begin(List<Updater> calls, bool writes)
        {
            lock (waiting)
            {
                var step = new RoundStep { Writes = writes, Calls = calls.Count(call => !call.Left) };
                if (step.Calls == 0 || writes && step.Calls < calls.Count) return new CancellationToken(true);
                foreach (var call in calls) call.Step = step;
                return step.Life.Token;
            }
        }

        /// <summary>Is for calls that a step has not ended. Returns those that still wait.</summary>
        List<Updater> Release(List<Updater> calls)
        {
            List<Updater> staying;
            lock (waiting)
            {
                foreach (var call in calls) call.Step = null;
                staying = calls.FindAll(call => !call.Left);
            }
            foreach (var call in calls.Except(staying)) call.Fail(new OperationCanceledException());
            return staying;
        }

        async Task RunRounds(Tuple<string, SynchronizationContext> key)
        {
            var round = new List<Updater>();
            double marginMs = 0;
            for (var losses = 0; (round = Take(key, round)).Count > 0;)
            {
                Entry current;
                try
                {
                    current = await round[0].Client.GetAsync(round[0].Name, Begin(round, false));
                }
                catch (Exception e)
                {
                    foreach (var call in round) call.Fail(e);
                    round.Clear();
                    continue;
                }
                var outcome = await ChangeAndWrite(Release(round), current, marginMs);
                if (outcome.Lost != null && losses == 0) // one rival is no crowd, and the answer had the new value
                {
                    losses = 1;
                    outcome = await ChangeAndWrite(outcome.Again, outcome.Lost.Current, marginMs);
                }
                round = outcome.Again;
                marginMs = round.Count > 0 ? outcome.MarginMs ?? marginMs : 0;
                if (outcome.Lost == null || round.Count == 0)
                {
                    losses = 0;
                    continue;
                }
                var mostMs = Math.Min(Rules.MaxUpdatePauseMs, round.Min(call => call.Deadline.LeftMs) / Rules.UpdatePauseShare);
                await Time.Sleep(Time.Jitter(Time.Backoff(Time.Now - outcome.Began, losses++, mostMs)), Begin(round, false));
                round = Release(round);
            }
        }

        /// <summary>marginMs is the time that a call must have left, for its function to be run.</summary>
        async Task<Outcome> ChangeAndWrite(List<Updater> round, Entry found, double marginMs)
        {
            var start = Time.Now;
            var late = round.FindAll(call => marginMs > 0 && !call.Deadline.Over && call.Deadline.LeftMs < marginMs);
            foreach (var call in late) call.Fail(new TheseusException(Error.Unavailable, "the update had too little time left for a round of the object's backlog"));
            var asked = new List<Updater>(); // from the first that writes
            var current = found;
            TimeSpan? ttl = null;
            foreach (var call in round.Except(late).Where(call => !call.Deadline.Over))
            {
                call.Ask(current);
                if (call.Value != null)
                {
                    ttl = call.Ttl ?? ttl;
                    var version = found?.Version + (asked.Count + 1).ToString("x8", CultureInfo.InvariantCulture); // of a length that matches no condition
                    current = call.Offered = current == null || call.Ttl != null ? new Entry(call.Value, version, Time.Wall + call.Ttl?.TotalMilliseconds ?? 0) : current.With(call.Value, version);
                }
                if (current == found) call.Finish(found);
                else asked.Add(call);
            }
            var outcome = new Outcome();
            if (asked.Count == 0) return outcome;
            var cancel = Begin(asked, true);
            if (cancel.IsCancellationRequested) outcome.MarginMs = 2 * Math.Max(outcome.Began - start, marginMs);
            try
            {
                cancel.ThrowIfCancellationRequested();
                var condition = found == null ? Condition.IfAbsent : Condition.IfVersion(found.Version);
                ShareOut(asked, await asked[0].Client.PutAsync(asked[0].Name, current.Value, condition, ttl, ttl == null, cancel));
            }
            catch (Exception e)
            {
                outcome.Lost = e as ConditionFailedException;
                var split = outcome.Lost == null && asked.Count > 1 && (e as TheseusException)?.IsFinal == true; // such a refusal may not hold for each of them
                var ends = outcome.Lost == null && !split && !(e is OperationCanceledException);
                foreach (var call in asked)
                {
                    call.Alone |= split;
                    if (ends && call.Value != null) call.Fail(e);
                }
                outcome.Again = Release(asked.FindAll(call => !ends || call.Value == null));
            }
            return outcome;
        }

        /// <summary>The first of the calls has written.</summary>
        static void ShareOut(List<Updater> calls, string version)
        {
            var last = calls.FindLastIndex(call => call.Value != null);
            Entry left = null;
            for (var i = 0; i < calls.Count; i++)
            {
                if (calls[i].Value != null) left = calls[i].Offered.With(calls[i].Value, i == last ? version : Merge.VersionBefore(version, i));
                calls[i].Finish(left);
            }
        }
    }
}
