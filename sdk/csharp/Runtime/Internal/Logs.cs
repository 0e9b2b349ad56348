using System;
using System.Collections.Generic;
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

        public static Request Read(Op op, string log, long? after, long? last)
        {
            if (after < 0 || last < 0) throw Requests.Invalid("after and last are from 0 up, not " + (after ?? last));
            if (after != null && last != null) throw Requests.Invalid("a log is read either after a number, or from its last entries");
            return new Request(op, CheckName(log)) { Log = new LogRange { After = after ?? last ?? Oldest, FromEnd = last != null } };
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
                    if (!(at.FromEnd || at.After == Oldest || page.First == at.After + 1 || at.SkipGaps && page.First > at.After))
                    {
                        feed.Dispose();
                        continue;
                    }
                    at.After = page.End;
                    at.Id = page.Id;
                    at.FromEnd = false;
                    await loop.CallBack(() => page.Entries.ForEach(entry => loop.Guard(() => received(entry), stop)), stop);
                }
            }
        }
    }

    sealed class LogRange
    {
        public long After;
        public ulong Id;
        public bool SkipGaps, FromEnd;

        public void Encode(ProtoWriter w, int start) => w.Signed(1, After).Fixed64(2, Id).Flag(3, SkipGaps).Flag(4, FromEnd).End(start);
    }

    /// <summary>The protocol's LogPage.</summary>
    sealed class WireLogPage
    {
        static readonly DateTime epoch = new DateTime(1970, 1, 1, 0, 0, 0, DateTimeKind.Utc);

        public readonly List<LogEntry> Entries = new List<LogEntry>();
        public readonly long First, Last;
        public readonly long? Keep;
        public readonly TimeSpan? Ttl;

        public WireLogPage(ProtoReader r)
        {
            var entries = new List<ProtoReader>();
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1: Id = r.Number; break;
                    case 2: Last = unchecked((long)r.Number); break;
                    case 3: First = unchecked((long)r.Number); break;
                    case 4: entries.Add(r.Message()); break;
                    case 5: Keep = unchecked((long)r.Number); break;
                    case 6: Ttl = TimeSpan.FromMilliseconds(r.Number); break;
                }
            }
            entries.ForEach(ReadEntry);
        }

        public ulong Id { get; private set; }
        public bool Damaged { get; private set; }

        /// <summary>About what it takes in memory.</summary>
        public int Bytes { get; private set; }

        /// <summary>The number that the next page follows.</summary>
        public long End => First - 1 + Entries.Count;

        /// <summary>Adds a page to this one. Returns false if that isn't the next.</summary>
        public bool Join(WireLogPage next)
        {
            if (next.First != End + 1) return false;
            Entries.AddRange(next.Entries);
            Bytes += next.Bytes;
            Id = next.Id;
            return true;
        }

        void ReadEntry(ProtoReader r)
        {
            var value = Array.Empty<byte>();
            var writer = "";
            ulong sum = 0, micros = 0;
            while (r.Next())
            {
                if (r.Field == 1) value = r.Bytes();
                else if (r.Field == 2) sum = r.Number;
                else if (r.Field == 3) writer = Requests.DecodeName(r.Bytes()); // which keeps different bytes apart
                else if (r.Field == 4) micros = r.Number;
            }
            Entries.Add(new LogEntry(End + 1, value, writer, epoch.AddTicks(10 * (long)micros)));
            Bytes += value.Length + writer.Length + Rules.LogEntryBytes;
            Damaged |= Crc32c.Of(value) != sum;
        }
    }
}
