using System.Collections.Generic;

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

        public int Bytes => (Request.Value?.Length ?? 0) + (Before?.Bytes ?? 0);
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

        public void Remember(UnknownWrite write)
        {
            Forget(write.Name);
            byName[write.Name] = byAge.AddLast(write);
            bytes += write.Bytes;
            while (bytes > Rules.MaxUnsettledBytes || byName.Count > Rules.MaxUnsettled) Forget(byAge.First.Value.Name);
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
