using System;
using System.Collections.Generic;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// A snapshot of a place of any size. Each page is a snapshot by itself. The transactions since the
    /// page before are replayed after it, which brings the earlier pages up to the same moment.
    /// </summary>
    sealed class PlaceSnapshot
    {
        readonly string place, prefix;
        readonly Func<Request, Task<Response>> ask;
        readonly Dictionary<string, Entry> objects = new Dictionary<string, Entry>();

        public PlaceSnapshot(string place, string prefix, Func<Request, Task<Response>> ask)
        {
            this.place = place;
            this.prefix = prefix;
            this.ask = ask;
        }

        public async Task<IReadOnlyDictionary<string, Entry>> Read()
        {
            for (var starts = 0; starts < Rules.MaxSnapshotStarts; starts++)
                if (await ReadOnce()) return objects;
            throw new TheseusException(Error.Unavailable, "the place changed faster than it could be read");
        }

        /// <summary>Returns false if the servers have dropped transactions that it needs.</summary>
        async Task<bool> ReadOnce()
        {
            objects.Clear();
            var page = await Apply(Op.ReadPage, new PlaceRange());
            for (var at = page; page.After.Length > 0;)
            {
                page = await Apply(Op.ReadPage, new PlaceRange { After = page.After });
                while (!at.StartOver && at.Era == page.Era && at.Revision < page.Revision)
                    at = await Apply(Op.Replay, new PlaceRange { Era = at.Era, Revision = at.Revision, Until = page.Revision });
                if (at.StartOver || at.Era != page.Era) return false;
            }
            return true;
        }

        async Task<Receipt> Apply(Op op, PlaceRange range)
        {
            range.Prefix = prefix;
            var receipt = (await ask(new Request(op, place) { Range = range })).Receipt ?? Receipt.Empty;
            foreach (var found in receipt.Objects)
            {
                Entry old;
                var name = Requests.Plain(found.Name);
                if (objects.TryGetValue(name, out old) && string.CompareOrdinal(found.Version, old.Version) <= 0) continue;
                if (found.Deleted) objects.Remove(name);
                else objects[name] = found.State.ToEntry();
            }
            return receipt;
        }
    }
}
