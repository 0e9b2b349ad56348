using System;
using System.Collections.Generic;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>
    /// A commit or a snapshot is a call on each of its names, and is sent once it has the turn of them all. It joins their
    /// lines at one instant, so no two wait for each other. Its answer can't be asked for again, so it pins its names.
    /// </summary>
    sealed class Transaction : Exchange
    {
        /// <summary>Its place in one name's line.</summary>
        sealed class Turn : Call
        {
            // To Order it is a write that fails with no known state. So it shows nothing, and the reads that wait are made again.
            static readonly Request write = new Request(Op.Commit);
            static readonly Exception passed = new TheseusException(Error.Unavailable, "the transaction has ended");

            readonly Transaction whole;

            public Turn(Transaction whole, string name)
            {
                this.whole = whole;
                Order = whole.order;
                Name = name;
                Asked = write;
                Alone = true;
            }

            public override void Send(Request request)
            {
                if (--whole.missing == 0) whole.loop.Post(_ => whole.Start(), null); // or a backlog that fails at once would nest ever deeper
            }

            public override void Tick()
            {
                if (this == whole.turns[0]) whole.Tick();
            }

            public override void Complete(State state, Exception error) { }

            public void Pass()
            {
                if (Phase == Phase.HasTurn) Order.Ended(this, new State { Version = "", Partial = true }, passed);
                else Order.Leave(this, passed);
            }
        }

        readonly Loop loop;
        readonly Order order;
        readonly Sightings sightings;
        readonly Request asked;
        readonly int hidden; // steps that an error doesn't count
        readonly Call caller;
        readonly List<Turn> turns;
        int missing; // turns
        bool ended;

        /// <summary>What the answer tells the application of each name.</summary>
        public readonly Dictionary<string, State> Shown = new Dictionary<string, State>();

        public Transaction(Loop loop, Order order, Sightings sightings, Request asked, int hidden, Call caller)
        {
            this.loop = loop;
            this.order = order;
            this.sightings = sightings;
            this.asked = asked;
            this.hidden = hidden;
            this.caller = caller;
            Name = asked.Name;
            caller.Began = sightings.Now();
            turns = asked.Names.Select(name => new Turn(this, name)).ToList();
            missing = turns.Count;
        }

        public string Version { get; private set; }
        public Receipt Receipt { get; private set; }

        public void Join()
        {
            foreach (var turn in turns)
            {
                turn.Deadline = Deadline;
                order.Join(turn);
            }
        }

        void Start()
        {
            if (ended) return;
            foreach (var turn in turns) sightings.Pin(turn.Name);
            Late = turns.Exists(turn => turn.Late);
            Run(asked);
        }

        void Tick()
        {
            if (Running) Poll();
            else if (Over) Ended(null, GaveUp("an earlier call on one of the objects was still under way"));
        }

        protected override void Ended(Response response, Exception error)
        {
            ended = true;
            if (response != null) error = Read(response);
            sightings.Barriers.Pass(this, Shown, caller.Began, () =>
            {
                foreach (var shown in Shown)
                {
                    caller.Name = shown.Key;
                    caller.NoteAnswer(sightings, shown.Value);
                }
                caller.Complete(default(State), error);
            });
            foreach (var turn in turns) turn.Pass();
        }

        /// <summary>Returns the error of the step that failed, if one did.</summary>
        TheseusException Read(Response response)
        {
            Version = response.Version;
            Receipt = response.Receipt ?? Receipt.Empty;
            State found;
            var madeAt = Steering.Freshest.MadeAt(AskedAt, response.Clock);
            var verdict = response.Verdict(madeAt, out found);
            var passed = verdict == null ? asked.Steps.Length : (int)Math.Min(Receipt.Failed, (ulong)asked.Steps.Length - 1);
            if (asked.Op == Op.Snapshot) turns.ForEach(turn => Shown[turn.Name] = State.Absent);
            else ShowSteps(asked.Steps.Take(passed), verdict == null);
            foreach (var e in Receipt.Objects) Shown[e.Name] = new State { Version = e.Version, Value = e.Deleted ? null : e.Value, Expires = State.Expiry(madeAt, e.TtlMs) };
            if (verdict == null) return null;
            var failed = asked.Steps[passed];
            if (Order.Shows(found, verdict) && !failed.Update.IsOnLog) Shown[failed.Name] = found;
            return verdict.AtStep(passed - hidden, Requests.Plain(failed.Name));
        }

        /// <summary>Adds what the conditions of the steps that have passed have found, and what those steps have left if they were applied.</summary>
        void ShowSteps(IEnumerable<WireStep> passed, bool applied)
        {
            var written = new HashSet<string>(); // so far. A condition on one of these is about the transaction's own draft
            foreach (var step in passed)
            {
                var condition = step.Update.Condition;
                State known;
                if (condition?.Kind > 0 && !written.Contains(step.Name) && !(Shown.TryGetValue(step.Name, out known) && known.Version != ""))
                    Shown[step.Name] = new State { Version = condition.Match == null ? "" : Hex.Of(condition.Match, 0, condition.Match.Length), Partial = condition != Condition.IfAbsent };
                if (step.Update.Verb == Verb.Check || step.Update.IsOnLog) continue;
                written.Add(step.Name);
                if (applied) Shown[step.Name] = new State { Version = Version, Partial = step.Update.Verb != Verb.Delete };
            }
        }
    }
}
