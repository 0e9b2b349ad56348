using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>A write that has ended as unknown.</summary>
    sealed class UnknownWrite
    {
        public string Name;
        public Request Request; // with the id of its attempts
        public ulong End; // above every tag of the attempts in doubt
        public double Began;
        public Retry InDoubt; // its latest attempt before Next came
        public Request Next; // the later write that is waiting for this one to be settled, if any
        public UnknownWrite Before; // the update before this one in its chain, if that is unknown too. Whatever settles a put settles those before it

        /// <summary>A commit is noted under each of its names, which share its size. Each has its own copy of the request, as their next writes may settle it at the same time.</summary>
        public int Bytes => Request.Size / Request.Names.Count() + (Before?.Bytes ?? 0);
    }

    /// <summary>
    /// Has each name's last writes, if those ended as unknown. See "Order" in docs/protocol.md. It forgets none until that is
    /// settled. To bound its memory, it sweeps: it settles the oldest without waiting for their names' next writes.
    ///
    /// A sweep needs no more than a quorum. A plain write that is too old for that goes to OldWrites,
    /// and an update that the token may no longer withdraw is kept outside the room.
    /// </summary>
    sealed class Unsettled
    {
        readonly Dictionary<string, LinkedListNode<UnknownWrite>> byName = new Dictionary<string, LinkedListNode<UnknownWrite>>();
        readonly LinkedList<UnknownWrite> byAge = new LinkedList<UnknownWrite>();
        readonly Dictionary<string, UnknownWrite> denied = new Dictionary<string, UnknownWrite>();
        readonly Loop loop;
        readonly Func<string, Task> touch;
        readonly CancellationToken life;
        OldWrites old;
        int bytes;
        bool sweeping;

        /// <summary>touch makes a write of the name that can't apply. Like any other, that first settles the unknown ones in its turn.</summary>
        public Unsettled(Loop loop, Func<string, Task> touch, CancellationToken life)
        {
            this.loop = loop;
            this.touch = touch;
            this.life = life;
        }

        /// <summary>Writes of other names must wait for the sweep.</summary>
        public bool Full => Exceeds(1);

        bool SweepDue => Exceeds(0.5) && !life.IsCancellationRequested;

        public UnknownWrite Get(string name)
        {
            LinkedListNode<UnknownWrite> node;
            UnknownWrite write;
            return byName.TryGetValue(name, out node) ? node.Value : denied.TryGetValue(name, out write) ? write : old?.StandIn(name);
        }

        /// <summary>Returns a write that must not undo this one, if there is any.</summary>
        public UnknownWrite Before(Request write) => write.Steps == null ? Get(write.Name) : write.Names.Select(Get).FirstOrDefault(found => found != null);

        public void Remember(UnknownWrite write)
        {
            Forget(write.Name);
            byName[write.Name] = byAge.AddLast(write);
            bytes += write.Bytes;
            if (sweeping || !SweepDue) return;
            sweeping = true;
            loop.Start(Sweep);
        }

        /// <summary>A commit that is settled for one of its names is settled for all.</summary>
        public void Forget(UnknownWrite settled)
        {
            foreach (var name in settled.Request.Names)
                if (name == settled.Name || Get(name)?.Request.Steps == settled.Request.Steps) Forget(name);
        }

        public void Forget(string name)
        {
            LinkedListNode<UnknownWrite> node;
            denied.Remove(name);
            old?.Forget(name);
            if (!byName.TryGetValue(name, out node)) return;
            bytes -= node.Value.Bytes;
            byAge.Remove(node);
            byName.Remove(name);
        }

        bool Exceeds(double share) => bytes > Rules.MaxUnsettledBytes * share || byName.Count > Rules.MaxUnsettled * share;

        async Task Sweep()
        {
            for (; SweepDue; await Time.Sleep(Rules.MaxRetryPauseMs, life))
            {
                var names = byAge.Select(write => write.Name).ToList();
                for (var i = 0; i < names.Count && SweepDue; i += Rules.SettleAtOnce)
                {
                    var some = Task.WhenAll(names.Skip(i).Take(Rules.SettleAtOnce).Select(SweepOne));
                    some.Detach(); // each touch fails
                    await Time.Within(some, life);
                }
            }
            sweeping = false;
        }

        async Task SweepOne(string name)
        {
            var write = byName.ContainsKey(name) ? Get(name) : null;
            if (write == null || write.Next != null) return;
            if (!write.Request.IsUpdate && Time.Now - write.Began > Rules.RetryWindowMs)
            {
                Forget(name);
                (old = old ?? new OldWrites()).Add(write);
                return;
            }
            try
            {
                await touch(name);
            }
            catch (TheseusException e) when (e.Error == Error.Denied && write.Request.IsUpdate && Get(name) == write)
            {
                Forget(name);
                denied[name] = write;
            }
        }
    }
}
