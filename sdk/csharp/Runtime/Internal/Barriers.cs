using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// A whole batch of a sequenced place that can't be shown yet: it waits for pins, for its callback, or for the changes that have overtaken it.
    /// Whatever is newer waits behind it, or a busy client would overtake every batch. See the Go client's record.go.
    /// </summary>
    sealed class Barrier
    {
        public View View;
        public Dictionary<string, State> Entries;
        public string Highest; // of their versions
        public bool First; // the batch also shows the absence of every other name
        public bool Growing; // it has been overtaken, and the changes that it waits for may be of any name
        public double Until;
        public volatile bool Lifted; // a callback's thread may set it

        public bool Stands => !Lifted && Time.Now < Until;

        /// <summary>Returns whether a state may certainly be shown after the batch.</summary>
        public bool Precedes(string name, State state)
        {
            State entry;
            if (Entries.TryGetValue(name, out entry) && entry.Version != "") return string.CompareOrdinal(state.Version, entry.Version) >= 0;
            return !Concerns(name) || state.IsAbsent || IsNewer(state);
        }

        public bool Stops(Dictionary<string, State> states) =>
            Stands && states.All(s => Precedes(s.Key, s.Value)) && states.Any(s => (Growing ? View.Covers(s.Key) : Concerns(s.Key)) && IsNewer(s.Value));

        bool Concerns(string name) => First ? View.Covers(name) : Entries.ContainsKey(name);

        bool IsNewer(State state) => string.CompareOrdinal(state.Version, Highest) > 0;
    }

    /// <summary>A client's barriers, and the answers that wait for them. It is used only on the loop.</summary>
    sealed class Barriers
    {
        sealed class Answer
        {
            public Exchange Call;
            public Dictionary<string, State> States;
            public long Began;
            public Action Show;
        }

        readonly Loop loop;
        readonly List<Barrier> raised = new List<Barrier>();
        readonly Bell moved = new Bell();
        List<Answer> held = new List<Answer>(); // in the order in which they came
        bool ticking;

        public Barriers(Loop loop)
        {
            this.loop = loop;
        }

        /// <summary>Whether an answer or an event may have to wait for a barrier, or for an answer that has.</summary>
        public bool Holding => raised.Count + held.Count > 0;

        /// <summary>Either may be null.</summary>
        public void Replace(Barrier old, Barrier barrier)
        {
            raised.Remove(old);
            if (barrier != null) raised.Add(barrier);
            if (Holding && !ticking) loop.Every(Tick);
            ticking |= Holding;
            Release();
        }

        /// <summary>Calls show, at once or when the older batches and the earlier answers on these names have been shown.</summary>
        public void Pass(Exchange call, Dictionary<string, State> states, long began, Action show) =>
            Pass(new Answer { Call = call, States = states, Began = began, Show = show });

        /// <summary>Waits for the batches that are older than the states.</summary>
        public async Task AwaitBarriers(Dictionary<string, State> states, CancellationToken stop)
        {
            while (!stop.IsCancellationRequested && raised.Any(barrier => barrier.Stops(states))) await moved.Wait(stop);
        }

        /// <summary>Waits for the held answers that matter, of calls that began before a reader's result arrived. Returns whether there were any.</summary>
        public async Task<bool> AwaitAnswers(long arrived, Func<string, State, bool> matters, CancellationToken stop)
        {
            var waited = false;
            for (; !stop.IsCancellationRequested && held.Any(answer => answer.Began < arrived && answer.States.Any(s => matters(s.Key, s.Value))); waited = true) await moved.Wait(stop);
            return waited;
        }

        void Pass(Answer answer)
        {
            if (raised.Any(barrier => barrier.Stops(answer.States)) || held.Any(earlier => answer.States.Keys.Any(earlier.States.ContainsKey))) held.Add(answer);
            else answer.Show();
        }

        void Release()
        {
            // An answer whose time is up takes the older ones with it, or it would overtake them.
            raised.RemoveAll(barrier => !barrier.Stands || held.Any(answer => answer.Call.Over && barrier.Stops(answer.States)));
            moved.Ring();
            if (held.Count == 0) return;
            var waiting = held;
            held = new List<Answer>();
            waiting.ForEach(Pass);
        }

        bool Tick()
        {
            Release();
            return ticking = Holding;
        }
    }
}
