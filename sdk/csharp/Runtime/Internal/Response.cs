using System;
using System.Collections.Generic;

namespace Theseus.Internal
{
    // What a server sends. The names and numbers are those of proto/client.proto.

    enum Code : ulong
    {
        Ok = 0, NotFound = 1, Unavailable = 2, Unknown = 3, Invalid = 4, Unchanged = 5,
        Unauthenticated = 6, Denied = 7, ConditionFailed = 8, NotANumber = 9, Overflow = 10,
    }

    sealed class Response
    {
        public readonly ulong Id, TtlMs, Clock, Sum;
        public readonly Code Code;
        public readonly string Version = "";
        public readonly byte[] Value = Array.Empty<byte>();
        public readonly bool Goodbye, FrameChecksums, Full, NoSuchSpace, Found, Void, NotReady, Misdated, More, Withdraws;
        public readonly bool Whole, LastPart, WantsAck, Overloaded;
        public List<PlaceEntry> Entries; // null if there are none
        public bool PackedDamaged;
        Seldom seldom;

        public string Error { get { return seldom?.Error ?? ""; } private set { Rare.Error = value; } }
        public ulong Earliest { get { return seldom?.Earliest ?? 0; } private set { Rare.Earliest = value; } }
        public ulong Until { get { return seldom?.Until ?? 0; } private set { Rare.Until = value; } }
        public int MaxChain { get { return seldom?.MaxChain ?? 0; } private set { Rare.MaxChain = value; } }
        public int RequestsPerS { get { return seldom?.RequestsPerS ?? 0; } private set { Rare.RequestsPerS = value; } }
        public int MaxRequests { get { return seldom?.MaxRequests ?? 0; } private set { Rare.MaxRequests = value; } }
        public ulong TokenLifeMs { get { return seldom?.TokenLifeMs ?? 0; } private set { Rare.TokenLifeMs = value; } }
        public ulong Receiving { get { return seldom?.Receiving ?? 0; } private set { Rare.Receiving = value; } }
        public Advice Advice { get { return seldom?.Advice; } private set { Rare.Advice = value; } }
        public byte[] Connection { get { return seldom?.Connection; } private set { Rare.Connection = value; } }
        public byte[] Packed { get { return seldom?.Packed; } private set { Rare.Packed = value; } }
        public byte[] Part { get { return seldom?.Part; } private set { Rare.Part = value; } }
        public byte[] Kept { get { return seldom?.Kept; } set { Rare.Kept = value; } }
        public Receipt Receipt { get { return seldom?.Receipt; } private set { Rare.Receipt = value; } }
        public WireLogPage Log { get { return seldom?.Log; } private set { Rare.Log = value; } }

        /// <summary>False for a server that is sending its clients away, as their calls will soon go elsewhere.</summary>
        public bool IsOverloaded => Overloaded && !NotReady;

        Seldom Rare => seldom = seldom ?? new Seldom();

        /// <summary>Fields that no answer to a get or a put has, and that would add to its garbage.</summary>
        sealed class Seldom
        {
            public string Error;
            public ulong Earliest, Until, TokenLifeMs, Receiving;
            public int MaxChain, RequestsPerS, MaxRequests;
            public Advice Advice;
            public Receipt Receipt;
            public WireLogPage Log;
            public long TrimmedNext;
            public bool LogGone;
            public byte[] Connection, Packed, Part, Kept;
        }

        /// <summary>The success of a write.</summary>
        public Response(string version)
        {
            Version = version;
        }

        public Response(ProtoReader r)
        {
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1: Id = r.Number; break;
                    case 2: Code = (Code)r.Number; break;
                    case 3: Error = r.Text(); break;
                    case 4: Version = r.Version(); break;
                    case 5: Sum = r.Number; break;
                    case 6: Advice = new Advice(r.Message()); break;
                    case 7: Goodbye = r.Flag; break;
                    case 10: TokenLifeMs = r.Number; break;
                    case 11: FrameChecksums = r.Flag; break;
                    case 12: Full = r.Flag; break;
                    case 190: NoSuchSpace = r.Flag; break;
                    case 13: Clock = r.Number; break;
                    case 15: Value = r.Bytes(); break;
                    case 16: Earliest = r.Number; break;
                    case 17: Connection = r.Bytes(); break;
                    case 30: TtlMs = r.Number; break;
                    case 31: Found = r.Flag; break;
                    case 32: Void = r.Flag; break;
                    case 33: NotReady = r.Flag; break;
                    case 34: Misdated = r.Flag; break;
                    case 35: Until = r.Number; break;
                    case 36: Overloaded = r.Flag; break;
                    case 40: (Entries = Entries ?? new List<PlaceEntry>()).Add(new PlaceEntry(r.Message())); break;
                    case 41: More = r.Flag; break;
                    case 42: Whole = r.Flag; break;
                    case 43: Kept = r.Bytes(); break;
                    case 44: Packed = r.Bytes(); break;
                    case 45: Part = r.Bytes(); break;
                    case 46: LastPart = r.Flag; break;
                    case 47: WantsAck = r.Flag; break;
                    case 50: Withdraws = r.Flag; break;
                    case 51: Receiving = r.Number; break;
                    case 60: MaxChain = (int)r.Number; break;
                    case 70: Receipt = new Receipt(r.Message()); break;
                    case 71: Log = new WireLogPage(r.Message()); break;
                    case 72: Rare.TrimmedNext = unchecked((long)r.Number); break;
                    case 73: Rare.LogGone = r.Flag; break;
                    case 85: RequestsPerS = (int)r.Number; break;
                    case 86: MaxRequests = (int)r.Number; break;
                }
            }
        }

        /// <summary>Returns null if this is an answer, even one that says that an update changed nothing.</summary>
        public TheseusException Failure(Op op)
        {
            switch (Code)
            {
                case Code.Ok:
                case Code.ConditionFailed:
                    return Damage(op);
                case Code.NotFound:
                case Code.Unchanged:
                case Code.NotANumber:
                case Code.Overflow:
                    return null;
                case Code.Unavailable: return new TheseusException(Theseus.Error.Unavailable, Error);
                case Code.Invalid:
                    if (seldom?.TrimmedNext > 0) return new TrimmedException(seldom.TrimmedNext);
                    if (seldom?.LogGone == true) return new TheseusException(Theseus.Error.LogGone, Error);
                    return new TheseusException(Full ? Theseus.Error.Full : NoSuchSpace ? Theseus.Error.NoSuchSpace : Theseus.Error.Invalid, Error);
                case Code.Unauthenticated: return new TheseusException(Theseus.Error.Unauthenticated, Error);
                case Code.Denied: return new TheseusException(Theseus.Error.Denied, Error);
                default: return new TheseusException(Theseus.Error.Unknown, Error);
            }
        }

        /// <summary>Gives the state that an answer found. Returns why the servers decided that an update changes nothing, if they did.</summary>
        public TheseusException Verdict(double madeAt, out State found)
        {
            found = new State { Version = Version, Value = Code == Code.Ok || Found ? Value : null, Expires = State.Expiry(madeAt, TtlMs) };
            if (Code == Code.ConditionFailed) return new ConditionFailedException(found.ToEntry());
            if (Code != Code.NotANumber && Code != Code.Overflow) return null;
            found = new State { Version = Version, Partial = true };
            return new TheseusException(Code == Code.Overflow ? Theseus.Error.Overflow : Theseus.Error.NotANumber, Error);
        }

        TheseusException Damage(Op op)
        {
            var isRead = op == Op.Get || op == Op.Watch || Found;
            var entries = Receipt?.Objects ?? Entries;
            if (isRead && Crc32c.Of(Value) != Sum || PackedDamaged || Log?.Damaged == true || entries != null && entries.Exists(e => !e.Deleted && e.Sum.HasValue && Crc32c.Of(e.Value) != e.Sum))
                return new TheseusException(Theseus.Error.Unavailable, "the value was damaged on its way here");
            if (!isRead && op == Op.Update && Value.Length > 0 && Crc32c.Of(Value) != Sum)
                return new TheseusException(Theseus.Error.Unknown, "the total was damaged on its way here");
            return null;
        }
    }

    sealed class PlaceEntry
    {
        public string Name = "", Version = "";
        public byte[] Value = Array.Empty<byte>();
        public readonly ulong? Sum; // null if it was packed
        public readonly ulong Number, TtlMs;
        public readonly bool Deleted;

        public PlaceEntry() { }

        public PlaceEntry(ProtoReader r)
        {
            Sum = 0;
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1: Name = Requests.DecodeName(r.Bytes()); break;
                    case 2: Version = r.Version(); break;
                    case 3: Sum = r.Number; break;
                    case 4: Deleted = r.Flag; break;
                    case 5: Value = r.Bytes(); break;
                    case 6: Number = r.Number; break;
                    case 70: TtlMs = r.Number; break;
                }
            }
        }
    }

    sealed class Receipt
    {
        public static readonly Receipt Empty = new Receipt(default(ProtoReader));

        public readonly List<long> Totals = new List<long>();
        public readonly List<PlaceEntry> Objects = new List<PlaceEntry>();
        public readonly ulong Failed;

        public Receipt(ProtoReader r)
        {
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1:
                        for (var packed = r.Message(); !packed.AtEnd;) Totals.Add(packed.Signed());
                        break;
                    case 2: Failed = r.Number; break;
                    case 3: Objects.Add(new PlaceEntry(r.Message())); break;
                }
            }
        }
    }

    sealed class Advice
    {
        public readonly string Cluster = "";
        public readonly Server Server;
        public readonly List<Server> Servers = new List<Server>();
        public readonly byte[] Cookie;
        public readonly bool Move, Impaired, Hurry;

        public Advice(ProtoReader r)
        {
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1: Cluster = r.Text(); break;
                    case 2: Server = ReadServer(r.Message()); break;
                    case 3: Servers.Add(ReadServer(r.Message())); break;
                    case 4: Move = r.Flag; break;
                    case 5: Impaired = r.Flag; break;
                    case 20: Cookie = r.Bytes(); break;
                    case 21: Hurry = r.Flag; break;
                }
            }
        }

        static Server ReadServer(ProtoReader r)
        {
            var server = new Server();
            while (r.Next())
            {
                switch (r.Field)
                {
                    case 1: server.Id = r.Text(); break;
                    case 2: server.Region = r.Text(); break;
                    case 3: server.Address = r.Text(); break;
                }
            }
            return server;
        }
    }
}
