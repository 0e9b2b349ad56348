using System.Collections.Generic;
using System.IO;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>Turns one subscription's frames into plain responses. See "Little in flight", "Packed entries" and "Resuming" in proto/client.proto.</summary>
    sealed class Events
    {
        // The flags in the head of a packed entry, below its number.
        const ulong HasSize = 1, HasCount = 2, Verbatim = 4;
        const int FlagBits = 3, IdBytes = 14;

        readonly Dictionary<ulong, string> names = new Dictionary<ulong, string>();
        readonly byte[] version = new byte[36];
        MemoryStream parts;

        /// <summary>Returns Request.Held. A digest is 64-bit FNV-1a.</summary>
        public static byte[] Digests(List<PlaceEntry> entries)
        {
            if (entries.Count == 0) return null;
            var held = new byte[8 + 8 * entries.Count];
            var seed = System.BitConverter.ToUInt64(Time.RandomBytes(8), 0);
            PutWord(held, 0, seed);
            for (var i = 0; i < entries.Count; i++)
            {
                var bytes = Requests.EncodeName(entries[i].Name).Concat(Hex.Parse(entries[i].Version));
                PutWord(held, 8 + 8 * i, bytes.Aggregate(seed, (digest, next) => unchecked((digest ^ next) * 0x100000001b3)));
            }
            return held;
        }

        /// <summary>Returns null for a part that isn't the last. Throws if the frame is malformed.</summary>
        public Response Read(Response response)
        {
            if (response.Part != null)
            {
                (parts = parts ?? new MemoryStream()).Write(response.Part, 0, response.Part.Length);
                if (!response.LastPart) return null;
                response = new Response(new ProtoReader(parts.GetBuffer(), 0, (int)parts.Length));
                parts = null;
            }
            if (response.Entries != null)
                foreach (var entry in response.Entries)
                    if (entry.Number != 0) names[entry.Number] = entry.Name;
            if (response.Packed != null) Unpack(response);
            return response;
        }

        void Unpack(Response response)
        {
            var r = new ProtoReader(response.Packed, 0, response.Packed.Length);
            r.Take(4);
            uint want = 0, total = 0;
            for (var i = 0; i < 4; i++) want = want << 8 | response.Packed[i];
            ulong time = 0, size = 0;
            for (response.Entries = response.Entries ?? new List<PlaceEntry>(); !r.AtEnd;)
            {
                var head = r.Varint();
                var entry = new PlaceEntry { Name = names[head >> FlagBits], Version = ReadVersion(ref r, head, ref time) };
                r.Take(size = (head & HasSize) != 0 ? r.Varint() : size);
                total = unchecked(31 * total + Crc32c.Of(entry.Value = r.Bytes()));
                response.Entries.Add(entry);
            }
            response.PackedDamaged = total != want;
        }

        string ReadVersion(ref ProtoReader r, ulong head, ref ulong time)
        {
            var number = r.Varint();
            r.Take((head & Verbatim) != 0 ? number : IdBytes);
            if ((head & Verbatim) != 0) return r.Version();
            PutWord(version, 0, time = unchecked(time + (number >> 1 ^ 0 - (number & 1))));
            r.CopyTo(version, 12);
            version[26] = version[27] = 0xff;
            if ((head & HasCount) == 0) return Hex.Of(version, 0, 28);
            PutWord(version, 28, r.Varint());
            return Hex.Of(version, 0, 36);
        }

        static void PutWord(byte[] bytes, int at, ulong word)
        {
            for (var i = 0; i < 8; i++) bytes[at + i] = (byte)(word >> 56 - 8 * i & 0xff);
        }
    }
}
