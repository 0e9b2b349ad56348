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
        readonly long began;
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
            began = sightings.Now();
            turns = asked.Names.Select(name => new Turn(this, name)).ToList();
            missing = turns.Count;
        }

        public string Version { get; private set; }
        public Receipt Receipt { get; private set; }

        public void Join() => turns.ForEach(order.Join);

        void Start()
        {
            if (ended) return;
            foreach (var turn in turns) sightings.Pin(turn.Name);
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
            sightings.Barriers.Pass(this, Shown, began, () =>
            {
                foreach (var shown in Shown) sightings.NoteCall(shown.Key, shown.Value, began);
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
            var verdict = response.Verdict(out found);
            if (verdict != null)
            {
                var failed = (int)Math.Min(Receipt.Failed, (ulong)asked.Steps.Length - 1);
                if (verdict is ConditionFailedException) Shown[asked.Steps[failed].Name] = found;
                if (verdict is ConditionFailedException) ((ConditionFailedException)verdict).Claimed = Receipt.Claimed;
                return verdict.AtStep(failed - hidden, Requests.Plain(asked.Steps[failed].Name));
            }
            foreach (var step in asked.Steps.Where(step => step.Update.Verb != Verb.Check && !step.Update.IsOnLog))
                Shown[step.Name] = asked.Op == Op.Snapshot ? State.Absent : new State { Version = Version, Partial = step.Update.Verb != Verb.Delete };
            foreach (var entry in Receipt.Objects) Shown[entry.Name] = entry.State;
            return null;
        }
    }
}
