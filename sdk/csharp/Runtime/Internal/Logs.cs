using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>The reading of logs.</summary>
    static class Logs
    {
        const long Oldest = -1;

        public static string CheckName(string log)
        {
            var size = Requests.SizeOf(log);
            if (size == 0 || size > Rules.MaxLogName) throw Requests.Invalid($"a log's name is 1 to {Rules.MaxLogName} bytes, not {size}");
            if (Requests.Plain(log).IndexOf('\0') >= 0) throw Requests.Invalid("a log's name can't have a zero byte");
            return Requests.CheckName(log);
        }

        public static Request Read(Op op, string log, long? after)
        {
            if (after < 0) throw Requests.Invalid("after is an entry's number or 0, not " + after);
            return new Request(op, CheckName(log)) { Log = new LogRange { After = after ?? Oldest } };
        }

        /// <summary>Each subscription starts after the last entry that has been delivered.</summary>
        public static async Task Follow(Steering steering, Loop loop, Request request, Action<LogEntry> received, CancellationToken stop)
        {
            var at = request.Log;
            using (var feed = new Feed(steering, request))
            {
                for (Response pushed; (pushed = await feed.Next(stop)) != null;)
                {
                    var page = pushed.Log;
                    if (page.First <= at.After || at.After != Oldest && !at.SkipGaps && page.First != at.After + 1)
                    {
                        feed.Dispose();
                        continue;
                    }
                    at.After = page.End;
                    at.Id = page.Id;
                    await loop.CallBack(() => page.ToEntries().ForEach(entry => loop.Guard(() => received(entry), stop)), stop);
                }
            }
        }
    }

    sealed class LogRange
    {
        public long After;
        public ulong Id;
        public bool SkipGaps;

        public void Encode(ProtoWriter w, int start) => w.Signed(1, After).Fixed64(2, Id).Flag(3, SkipGaps).End(start);
    }

    /// <summary>The protocol's LogPage.</summary>
    sealed class WireLogPage
    {
        readonly List<byte[]> values = new List<byte[]>();

        public readonly long First, Last;

        public WireLogPage(ProtoReader r)
        {
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1: Id = r.Number; break;
                    case 2: Last = unchecked((long)r.Number); break;
                    case 3: First = unchecked((long)r.Number); break;
                    case 4: ReadEntry(r.Message()); break;
                }
            }
        }

        public ulong Id { get; private set; }
        public bool Damaged { get; private set; }

        /// <summary>About what it takes in memory.</summary>
        public int Bytes { get; private set; }

        /// <summary>The number that the next page follows.</summary>
        public long End => First - 1 + values.Count;

        public List<LogEntry> ToEntries() => values.Select((value, i) => new LogEntry(First + i, value)).ToList();

        /// <summary>Adds a page to this one. Returns false if that isn't the next.</summary>
        public bool Join(WireLogPage next)
        {
            if (next.First != End + 1) return false;
            values.AddRange(next.values);
            Bytes += next.Bytes;
            Id = next.Id;
            return true;
        }

        void ReadEntry(ProtoReader r)
        {
            var value = Array.Empty<byte>();
            ulong sum = 0;
            while (r.Next())
            {
                if (r.Field == 1) value = r.Bytes();
                else if (r.Field == 2) sum = r.Number;
            }
            values.Add(value);
            Bytes += value.Length + Rules.LogEntryBytes;
            Damaged |= Crc32c.Of(value) != sum;
        }
    }
}
