using System.Collections.Generic;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>A write that has ended as unknown.</summary>
    sealed class UnknownWrite
    {
        public string Name;
        public Request Request; // with the id of its attempts
        public ulong End; // above every tag of the attempts in doubt
        public double Began;
        public Request Next; // the later write that is waiting for this one to be settled, if any
        public UnknownWrite Before; // the update before this one in its chain, if that is unknown too. Whatever settles a put settles those before it

        /// <summary>A commit is noted under each of its names, which share its size.</summary>
        public int Bytes => Request.Size / Request.Names.Count() + (Before?.Bytes ?? 0);
    }

    /// <summary>Has each name's last writes, if those ended as unknown. See "Order" in docs/protocol.md.</summary>
    sealed class Unsettled
    {
        readonly Dictionary<string, LinkedListNode<UnknownWrite>> byName = new Dictionary<string, LinkedListNode<UnknownWrite>>();
        readonly LinkedList<UnknownWrite> byAge = new LinkedList<UnknownWrite>();
        int bytes;

        public UnknownWrite Get(string name)
        {
            LinkedListNode<UnknownWrite> node;
            return byName.TryGetValue(name, out node) ? node.Value : null;
        }

        /// <summary>Returns a write that must not undo this one, if there is any.</summary>
        public UnknownWrite Before(Request write) => write.Steps == null ? Get(write.Name) : write.Names.Select(Get).FirstOrDefault(found => found != null);

        public void Remember(UnknownWrite write)
        {
            Forget(write.Name);
            byName[write.Name] = byAge.AddLast(write);
            bytes += write.Bytes;
            while (bytes > Rules.MaxUnsettledBytes || byName.Count > Rules.MaxUnsettled) Forget(byAge.First.Value.Name);
        }

        /// <summary>A commit that is settled for one of its names is settled for all.</summary>
        public void Forget(Request write)
        {
            foreach (var name in write.Names)
                if (Get(name)?.Request == write) Forget(name);
        }

        public void Forget(string name)
        {
            LinkedListNode<UnknownWrite> node;
            if (!byName.TryGetValue(name, out node)) return;
            bytes -= node.Value.Bytes;
            byAge.Remove(node);
            byName.Remove(name);
        }
    }
}
