using System;
using System.Collections;
using System.Collections.Generic;

namespace Theseus.Internal
{
    /// <summary>
    /// Stands, in a fixed size, for any number of plain writes of unknown outcome that are too old to finish. To withdraw one takes only
    /// its name, and a time above its tags. So their names are in a Bloom filter, and they share one time. A false match costs a needless withdrawal.
    /// </summary>
    sealed class OldWrites
    {
        readonly BitArray filter = new BitArray(8 * Rules.OldWriteBytes);
        readonly HashSet<string> settled = new HashSet<string>(); // names that the filter matches, but which need nothing more. It may forget them
        ulong end;

        public void Add(UnknownWrite write)
        {
            var hash = Crc32c.Of(Requests.EncodeName(write.Name));
            for (var i = 0; i < Rules.OldWriteHashes; i++) filter[NextBit(ref hash)] = true;
            end = Math.Max(end, write.End);
            settled.Remove(write.Name);
        }

        public void Forget(string name)
        {
            if (!Has(name)) return;
            if (settled.Count >= Rules.MaxSettledOld) settled.Clear();
            settled.Add(name);
        }

        /// <summary>Returns a write that is only ever withdrawn, which settles the name's old ones; or null if it has none.</summary>
        public UnknownWrite StandIn(string name)
        {
            if (!Has(name)) return null;
            var request = Requests.OnObject(name, new Update { Verb = Verb.Delete }, null, null);
            request.Retry = new Retry { Id = Time.RandomBytes(16), Born = end - 1 };
            return new UnknownWrite { Name = name, Request = request, End = end, Began = double.NegativeInfinity };
        }

        bool Has(string name)
        {
            if (settled.Contains(name)) return false;
            var hash = Crc32c.Of(Requests.EncodeName(name));
            for (var i = 0; i < Rules.OldWriteHashes; i++)
                if (!filter[NextBit(ref hash)]) return false;
            return true;
        }

        int NextBit(ref uint hash) => (int)((hash = unchecked(hash * 2654435761 + 1)) * (long)filter.Length >> 32);
    }
}
