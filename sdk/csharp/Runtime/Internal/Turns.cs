using System;
using System.Collections.Generic;
using System.Runtime.CompilerServices;
using System.Threading;

namespace Theseus.Internal
{
    /// <summary>An answer or an event, on its way to the application in a context. It shows one object, or those under a prefix.</summary>
    abstract class Turn
    {
        protected readonly string Name;
        readonly bool isPrefix;
        public bool Claimed, Taken;

        protected Turn(string name, bool isPrefix, SynchronizationContext context)
        {
            Name = name;
            this.isPrefix = isPrefix;
            Context = context;
        }

        public SynchronizationContext Context { get; }

        /// <summary>Whether all that it runs is posted, and so comes behind whatever has been.</summary>
        public virtual bool OnlyPosts => false;

        /// <summary>Takes the turn, with everything posted, unless that would post nothing of itself. Returns whether it has.</summary>
        public virtual bool TakeEarly() => false;

        public void Post() => Context.Post(self => Turns.Arrive((Turn)self), this);

        public bool Overlaps(Turn other) => Covers(other.Name) || other.Covers(Name);

        /// <summary>Returns whether it may have posted some of the application's code.</summary>
        public abstract bool Take();

        bool Covers(string other) => isPrefix ? Requests.IsUnder(other, Name) : other == Name;
    }

    sealed class EventTurn : Turn
    {
        readonly Action show;

        public EventTurn(string name, bool isPrefix, SynchronizationContext context, Action show) : base(name, isPrefix, context)
        {
            this.show = show;
        }

        public override bool Take()
        {
            show();
            return false;
        }
    }

    /// <summary>
    /// Keeps each object's turns in order in one context. An await goes on within its turn, but a ContinueWith is posted behind
    /// all that the context has queued. So that object's later turns wait until it has run, which in a game is a frame later.
    /// </summary>
    sealed class Turns
    {
        // A game that makes an object wait more than once a frame would fall behind for ever. So at this many, all are posted together.
        // What is waiting for them still runs in order. But for a frame, a late await of one with a ContinueWith would go ahead.
        const int MaxWaiting = 32;

        static readonly ConditionalWeakTable<SynchronizationContext, Turns> all = new ConditionalWeakTable<SynchronizationContext, Turns>();

        readonly List<Turn> open = new List<Turn>(); // those that wait, and those whose posts may not have run; its lock guards their flags too

        /// <summary>The thread pool keeps no order.</summary>
        public static bool AreKeptIn(SynchronizationContext context) => context != null && context.GetType() != typeof(SynchronizationContext);

        public static void Arrive(Turn turn) => all.GetValue(turn.Context, _ => new Turns()).Join(turn);

        void Join(Turn turn)
        {
            List<Turn> backlog = null;
            lock (open)
            {
                if (Waiting(turn)?.Count >= MaxWaiting)
                {
                    backlog = open.FindAll(other => !other.Claimed);
                    foreach (var other in backlog) other.Claimed = true;
                }
                open.Add(turn);
            }
            if (backlog != null)
                foreach (var other in backlog)
                {
                    if (other.TakeEarly()) CloseBehindPosts(other);
                    else other.Context.Post(Take, other);
                }
            if (Claim(turn)) Take(turn);
        }

        void Take(object claimed)
        {
            var turn = (Turn)claimed;
            if (turn.Take()) CloseBehindPosts(turn);
            else lock (open) open.Remove(turn);
            OfferThoseBehind(turn);
        }

        void CloseBehindPosts(Turn turn)
        {
            lock (open) turn.Taken = true;
            turn.Context.Post(Close, turn);
        }

        void Close(object turn)
        {
            lock (open) open.Remove((Turn)turn);
            OfferThoseBehind((Turn)turn);
        }

        void OfferThoseBehind(Turn turn)
        {
            List<Turn> behind;
            lock (open) behind = Waiting(turn);
            if (behind == null) return;
            foreach (var later in behind)
                if (Claim(later)) Take(later);
        }

        bool Claim(Turn turn)
        {
            lock (open)
            {
                if (turn.Claimed) return false;
                for (var i = 0; open[i] != turn; i++)
                    if (open[i].Overlaps(turn) && !(open[i].Taken && turn.OnlyPosts)) return false;
                return turn.Claimed = true;
            }
        }

        /// <summary>Returns null for none, as is usual.</summary>
        List<Turn> Waiting(Turn like)
        {
            List<Turn> found = null;
            foreach (var turn in open)
                if (!turn.Claimed && turn.Overlaps(like)) (found = found ?? new List<Turn>()).Add(turn);
            return found;
        }
    }
}
