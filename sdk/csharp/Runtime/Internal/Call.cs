using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>What a call found, or left behind.</summary>
    struct State
    {
        public string Version; // null if there is no state
        public byte[] Value; // null if the object is absent
        public double Expires; // by Time.Wall, or 0
        public bool Partial; // no more than the version is known

        public static readonly State Absent = new State { Version = "" };

        public bool IsAbsent => Value == null && !Partial;

        public static double Expiry(double from, ulong ttlMs) => ttlMs == 0 ? 0 : from + ttlMs;

        /// <summary>The state after a write. The total counts only for an add, and keptExpiry only for a write that keeps the expiry.</summary>
        public static State LeftBy(Request write, string version, byte[] total, double keptExpiry, double askedAt) => new State
        {
            Version = version,
            Value = write.IsAdd ? total : write.Value,
            Expires = write.IsAdd || write.Update.KeepTtl ? keptExpiry : Expiry(askedAt, write.Update.TtlMs),
            Partial = version == "" || write.Update.Verb == Verb.Expire,
        };

        /// <summary>The application may change the bytes that it is given.</summary>
        public State Copy()
        {
            var copy = this;
            copy.Value = (byte[])Value?.Clone();
            return copy;
        }

        public Entry ToEntry() => Value == null ? null : new Entry(Value, Version, Expires);
    }

    /// <summary>An answer that the application can't be shown yet.</summary>
    sealed class HeldAnswer
    {
        public State State;
        public double Until; // for a write, however often the place's state is overtaken
    }

    /// <summary>In Merged, one request is being sent for the call and others.</summary>
    enum Phase : byte { Queued, Merged, HasTurn, Over }

    /// <summary>One of the application's calls on an object. Order decides when it is sent, and what its answer is.</summary>
    abstract class Call : Exchange
    {
        public Order Order;
        public Request Asked;
        public Line Line; // null while it has been the only call on its name
        public int Number;
        public double QueuedAt;
        public Phase Phase;
        public bool Alone; // it must not be merged
        public bool ReadAgain; // it was sent in its turn
        public long Began; // by Sightings.Now
        public View View; // if it may read the object
        public HeldAnswer Held; // of a read that is waiting for its turn, or of a write that is waiting for a place

        public abstract void Complete(State state, Exception error);

        public virtual void NoteAnswer(Sightings sightings, State state) => sightings.NoteCall(Name, state, Began);

        public virtual void Send(Request request)
        {
            if (request.Owner != null) request = request.Owner.Fence(request, Follows);
            if (request != null) Run(request);
            else Order.Ended(this, default(State), new NotOwnerException());
        }

        public void Withdraw() => Stop();

        public virtual void Tick()
        {
            if (Running) Poll();
            else if (!Over || Phase == Phase.HasTurn && Asked.Owner != null) return; // that owner is renewing its lock
            else if (Phase == Phase.Merged && Asked.IsWrite) Order.Leave(this, Line.MergedInto(this).Leave() ? new TheseusException(Error.Unknown, "the write that this one was merged into had not been answered") : GaveUp("no server had taken the write"));
            else Order.Leave(this, GaveUp("an earlier call on the object was still under way"));
        }

        protected override void Ended(Response r, Exception error)
        {
            var state = default(State);
            if (r != null)
            {
                error = r.Verdict(Steering.Freshest.MadeAt(AskedAt, r.Clock), out state);
                if (Asked.IsAppend) error = Appends.Read(Request, r, out state);
                else if (error == null && Asked.IsWrite) state = State.LeftBy(Asked, r.Version, r.Value, state.Expires, AskedAt);
            }
            if (Asked.Owner?.SendsAgain(this, state, error) != true) Order.Ended(this, state, error);
        }
    }

    sealed class Call<T> : Call
    {
        public readonly TaskCompletionSource<T> Done = new TaskCompletionSource<T>();
        public Func<State, T> Result;
        Delivery<T> delivery;

        /// <summary>Returns the application's task. It must be called on the caller's thread, before the call goes to the loop.</summary>
        public Task<T> Begin()
        {
            var context = SynchronizationContext.Current;
            if (context == null || context.GetType() == typeof(SynchronizationContext)) return Done.Task; // the thread pool keeps no order
            delivery = new Delivery<T>(Done.Task, context, Cancel.CanBeCanceled);
            return delivery.Task;
        }

        public override void NoteAnswer(Sightings sightings, State state)
        {
            var noted = sightings.NoteCall(Name, state, Began, delivery != null);
            delivery?.TellWhenShown(sightings, Name, noted);
        }

        public override void Complete(State state, Exception error)
        {
            // What awaits a task is not run inline on a thread that has a context of its own. That keeps the
            // application's code off the loop, as RunContinuationsAsynchronously would for 144 bytes more.
            var context = SynchronizationContext.Current;
            SynchronizationContext.SetSynchronizationContext(NoInlining.Context);
            try
            {
                if (error == null) Done.SetResult(Result(state));
                else if (error is OperationCanceledException) Done.TrySetCanceled(Cancel);
                else Done.SetException(error);
            }
            catch (TheseusException e)
            {
                Done.SetException(e);
            }
            SynchronizationContext.SetSynchronizationContext(context);
            delivery?.Post();
        }
    }

    /// <summary>The request of a group. It keeps trying for as long as any write of the group waits, so any of them may give up.</summary>
    sealed class MergedWrite : Call
    {
        int writes; // whose callers still wait

        public MergedWrite For(Line line, List<Call> group)
        {
            var last = group[group.Count - 1];
            Order = last.Order;
            Steering = last.Steering;
            Name = last.Name;
            Asked = last.Asked.IsAppend ? Appends.RequestFor(group, last.Asked) : last.Asked; // so that it has their size
            Line = line;
            Phase = Phase.Merged;
            foreach (var call in group)
            {
                Deadline = Math.Max(Deadline, call.Deadline);
                if (call.Asked.IsWrite) writes++;
            }
            return this;
        }

        public MergedWrite Cleared()
        {
            Asked = Request = null;
            Deadline = writes = 0;
            Outdated = false;
            return this;
        }

        /// <summary>Is for a write that gives up. Returns whether it may take effect all the same.</summary>
        public bool Leave()
        {
            Outdated = true;
            if (--writes == 0) EndIfNotNeeded();
            return Sent;
        }

        /// <summary>Until a put has the turn, an earlier one may need to know its fate.</summary>
        public void EndIfNotNeeded()
        {
            if (writes == 0 && (Asked.IsUpdate || Flight == null || Flight.Group.Count == 0)) Deadline = 0;
        }

        public override void Complete(State state, Exception error) { }
    }

    sealed class NoInlining : SynchronizationContext
    {
        public static readonly NoInlining Context = new NoInlining();
    }
}
