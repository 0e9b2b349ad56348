using System;
using System.Collections.Generic;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>The kind of a view's owner. The order of calls on an object keeps those from overtaking each other.</summary>
    enum Reader : byte { Call, Watch, Place, PlaceWatch }

    /// <summary>What a reader may show of a result.</summary>
    enum Verdict
    {
        InOrder,
        Replaced, // a newer state instead, which the subscription is yet to catch up with
        Unrelated, // another state that is new enough, but which the subscription may never hear of
        Doubtful, // nothing: it must ask again
    }

    /// <summary>What others have shown of a name or a prefix, since a reader began. Only Restart and Admit take the lock themselves.</summary>
    sealed class View
    {
        /// <summary>What has been shown of one name.</summary>
        sealed class Sighting
        {
            public State State = State.Absent; // with the highest version, if any
            public long Gone, There; // when the object was last shown as absent or as present with no version, which orders nothing; or 0
            public bool Fresh; // some of it came from a call that began after the view, and so is new enough for the view's reader
            public long Noted, OtherNoted; // when any state was last noted, and when one other than State was; or 0
        }

        static readonly Sighting nothing = new Sighting();

        readonly Sightings sightings;
        Dictionary<string, Sighting> seen;
        Dictionary<string, Sighting> swept; // by prefix: it stands for each name there that seen lacks
        int bytes; // of values
        long queuedAt; // when the reader last judged a result on the loop
        long shownAt; // the latest note of something that the application may have seen by now

        public readonly Reader Kind;
        public string Name;
        public bool Keeps; // values, to show in place of what they have overtaken
        // A place's first state has been overtaken. A busy client's writes and events would overtake the next one too, for ever.
        // So until this time they wait. Writes may, as they show no value, and events are checked afterwards.
        public double HoldsUntil;
        public View Earlier; // see KeepEarlier
        public View Previous, Next; // of the same name

        public View(Sightings sightings, Reader kind)
        {
            this.sightings = sightings;
            Kind = kind;
            Keeps = kind >= Reader.Place;
        }

        public long Began { get; private set; }

        /// <summary>What its reader shows is as fresh as a call that began then.</summary>
        public long AsOf { get; private set; }

        /// <summary>It has had to forget, so everything is in doubt.</summary>
        public bool Full { get; private set; }

        public IEnumerable<string> Names => seen?.Keys ?? Enumerable.Empty<string>();

        /// <summary>The state with the highest version that has been shown of a name, or an absence.</summary>
        public State Newest(string name) => Find(name).State;

        /// <summary>When a name was last shown as absent with no version, or 0.</summary>
        public long GoneAt(string name) => Find(name).Gone;

        public bool Covers(string name) => Requests.IsUnder(name, Name);

        /// <summary>Must be called before the reader asks again.</summary>
        public void Restart()
        {
            lock (sightings)
            {
                seen = swept = null;
                bytes = 0;
                Full = false;
                AsOf = Began = sightings.Now();
            }
        }

        /// <summary>
        /// For a place whose first state has been overtaken. A call that spans a restart isn't fresh, and a busy client always has one.
        /// So what the view has collected goes on in another, which doesn't restart. To that one, a later state is just a slow answer.
        /// The view must restart before it is used again.
        /// </summary>
        public void KeepEarlier()
        {
            if (Earlier != null && !Earlier.Full) return;
            DropEarlier();
            Earlier = sightings.Open(Kind, Name);
            Earlier.Began = Began;
            Earlier.seen = seen;
            Earlier.swept = swept;
            Earlier.bytes = bytes;
            Earlier.Full = Full;
            seen = swept = null;
            Full = true;
        }

        public void DropEarlier()
        {
            if (Earlier != null) sightings.Close(Earlier);
            Earlier = null;
        }

        /// <summary>Returns whether a call's answer is certainly no older than anything shown. It is noted as the call returns.</summary>
        public bool Admit(State state)
        {
            lock (sightings) return Judge(Name, ref state) == Verdict.InOrder;
        }

        /// <summary>Is for an answer that was noted at that time, and has waited for its turn until now.</summary>
        public void NoteShown(long noted) => shownAt = Math.Max(shownAt, noted);

        public void Note(string name, State state, long began, bool waits = false)
        {
            if (!waits) shownAt = sightings.Now();
            if (seen?.ContainsKey(name) != true && !HasRoom()) return;
            var g = Find(name);
            if (g == nothing) g = new Sighting();
            (seen = seen ?? new Dictionary<string, Sighting>())[name] = g;
            var order = string.CompareOrdinal(state.Version, g.State.Version);
            if (order > 0) g.OtherNoted = g.Noted;
            g.Noted = sightings.Now();
            if (order < 0 || state.Version == "") g.OtherNoted = g.Noted;
            if (state.Version == "" && !state.IsAbsent)
            {
                g.There = sightings.Now();
                return;
            }
            if (state.Version == "") g.Gone = sightings.Now();
            else if (began > Math.Max(g.Gone, g.There)) g.Gone = g.There = 0;
            if (order > 0 || order == 0 && g.State.Partial) Keep(g, state);
            g.Fresh |= began > Began;
        }

        /// <summary>Notes that nothing exists under another view's prefix but the names that it shows.</summary>
        public void Sweep(View source, ICollection<string> shown)
        {
            shownAt = sightings.Now();
            if (!HasRoom()) return;
            foreach (var name in Names.Where(n => source.Covers(n) && !shown.Contains(n)).ToList()) Note(name, State.Absent, source.AsOf);
            (swept = swept ?? new Dictionary<string, Sighting>())[source.Name] = new Sighting { Gone = sightings.Now(), Fresh = source.AsOf > Began };
        }

        /// <summary>
        /// Checks an event, on the loop as it is queued, and again in its callback. Answers that were noted in between may be
        /// queued behind the callback, on the same thread. So the callback may take one's state only if none of them is older.
        /// If they all are still queued, nothing has overtaken the event, however long it has waited.
        /// </summary>
        public Verdict JudgeEvent(string name, ref State state, bool queued)
        {
            if (queued) queuedAt = sightings.Now();
            else if (shownAt < queuedAt && Kind != Reader.Place) return Verdict.InOrder;
            var verdict = Judge(name, ref state);
            var other = state;
            if (queued && verdict == Verdict.Doubtful && Earlier?.Judge(name, ref other) == Verdict.Unrelated)
            {
                state = other;
                AsOf = Earlier.Began;
                return Verdict.Unrelated;
            }
            return verdict != Verdict.InOrder && Kind != Reader.Place && Find(name).OtherNoted > queuedAt ? Verdict.Doubtful : verdict;
        }

        /// <summary>Checks a reader's result, and may replace it.</summary>
        Verdict Judge(string name, ref State state)
        {
            if (Full) return Verdict.Doubtful;
            var g = Find(name);
            var order = string.CompareOrdinal(state.Version, g.State.Version);
            bool absent = state.IsAbsent, wasAbsent = g.State.IsAbsent, older = order < 0 && state.Version != "";
            if (absent ? g.There == 0 && (wasAbsent || order > 0) : g.Gone == 0 && order >= 0)
            {
                if (g.State.Value != null) Keep(g, new State { Version = g.State.Version, Partial = true }); // the reader has caught up
                return Verdict.InOrder;
            }
            if (g.State.Version != "" && (wasAbsent ? g.There : g.Gone) == 0)
            {
                if (!older && !g.Fresh) return Verdict.Doubtful;
                state = g.State.Copy();
                return older && !absent ? Verdict.Replaced : Verdict.Unrelated;
            }
            if (!g.Fresh || g.There != 0 || !wasAbsent) return Verdict.Doubtful;
            state = State.Absent;
            return Verdict.Unrelated;
        }

        Sighting Find(string name)
        {
            Sighting g;
            if (seen != null && seen.TryGetValue(name, out g)) return g;
            if (swept == null) return nothing;
            g = new Sighting();
            foreach (var prefix in swept)
            {
                if (!Requests.IsUnder(name, prefix.Key)) continue;
                g.Noted = g.Gone = Math.Max(g.Gone, prefix.Value.Gone);
                g.Fresh |= prefix.Value.Fresh;
            }
            return g;
        }

        void Keep(Sighting g, State state)
        {
            bytes -= g.State.Value?.Length ?? 0;
            g.State = new State { Version = state.Version, Partial = !state.IsAbsent };
            if (!Keeps || state.Value == null || state.Partial || bytes + state.Value.Length > Rules.MaxSightedBytes) return;
            g.State = new State { Version = state.Version, Value = (byte[])state.Value.Clone() };
            bytes += state.Value.Length;
        }

        /// <summary>Returns whether the view can take one more name or prefix. If not, it forgets them all.</summary>
        bool HasRoom()
        {
            if (Full |= (seen?.Count ?? 0) + (swept?.Count ?? 0) >= Rules.MaxSightings) seen = swept = null;
            return !Full;
        }
    }
}
