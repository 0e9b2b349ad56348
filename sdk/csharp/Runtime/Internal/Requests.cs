using System;
using System.Linq;
using System.Text;
using System.Text.RegularExpressions;

namespace Theseus.Internal
{
    /// <summary>Checks the application's arguments, and turns them into requests.</summary>
    static class Requests
    {
        static readonly UTF8Encoding strictUtf8 = new UTF8Encoding(false, true);

        public static TheseusException Invalid(string why) => new TheseusException(Error.Invalid, why);

        /// <summary>Makes a plain put or delete if it can, since that needs no agreement among the servers.</summary>
        public static Request OnObject(string name, Update update, TimeSpan? ttl, byte[] value)
        {
            if (ttl.HasValue && (ttl.Value.TotalMilliseconds < 1 || ttl.Value.TotalMilliseconds > Rules.MaxTtlMs))
                throw Invalid("a time to live is from a millisecond to 100 years, not " + ttl);
            if (ttl.HasValue && update.KeepTtl) throw Invalid("a put can't both set a time to live and keep the old one");
            if (update.Condition?.Totals != null && update.Verb != Verb.Add) throw Invalid("only an add takes bounds on its total");
            update.TtlMs = ttl.HasValue ? (ulong)Math.Ceiling(ttl.Value.TotalMilliseconds) : 0;
            var plain = update.Verb <= Verb.Delete && update.Condition == null && !ttl.HasValue && !update.KeepTtl;
            var op = !plain ? Op.Update : update.Verb == Verb.Put ? Op.Put : update.Verb == Verb.Delete ? Op.Delete : Op.Get;
            return new Request(op, CheckName(name)) { Update = update, Value = update.Verb == Verb.Put || update.Verb == Verb.Append ? CopyValue(value) : null };
        }

        public static Request WatchPlace(string prefix)
        {
            CheckName(prefix);
            var open = prefix.IndexOf('{');
            if (open < 0 || prefix.IndexOf('}', open) < open + 2)
                throw Invalid("\"" + Plain(prefix) + "\" is not within a place: the prefix must include a whole {tag}, as {plaza}/ does");
            return new Request(Op.WatchPlace, prefix);
        }

        public static byte[] CopyValue(byte[] value)
        {
            if (value == null) throw Invalid("a value may be empty, but not null");
            if (value.Length > Client.MaxValue) throw Invalid($"a value is at most {Client.MaxValue} bytes, not {value.Length}");
            return (byte[])value.Clone();
        }

        // Below the client's public calls, a name in a space is qualified: it has a head that names the space.
        // The head is converted apart from the rest, so that a prefix of a name is still one as a string.
        static readonly string reserved = "\0" + (char)0xdcff + "theseus\0", headStart = reserved + "s";
        const char HeadEnd = '\0';

        public static string HeadOf(string space)
        {
            if (space == "" || space == "default") return "";
            if (space == null || !Regex.IsMatch(space, @"\A[a-z][a-z0-9_-]{0,62}\z"))
                throw new TheseusException(Error.NoSuchSpace, $"no such space: none can have the name \"{space}\"");
            return headStart + space + HeadEnd;
        }

        /// <summary>Refuses a name that is qualified already, so that no text leads into another space.</summary>
        public static string Qualify(string head, string name)
        {
            if (name != null && name.StartsWith(reserved, StringComparison.Ordinal)) throw Invalid("names that start with \"\\x00\\xfftheseus\\x00\" are reserved");
            return head + name;
        }

        public static string Head(string name) => name.Substring(0, HeadLength(name));

        public static string Plain(string name) => name.Substring(HeadLength(name));

        public static bool SameSpace(string a, string b) => HeadLength(a) == HeadLength(b) && string.CompareOrdinal(a, 0, b, 0, HeadLength(a)) == 0;

        /// <summary>Compares their bytes. One of the two may be escaped, and so spell the same high bytes in another way.</summary>
        public static bool IsUnder(string name, string prefix)
        {
            for (var i = 0; i < prefix.Length; i++)
            {
                if (i == name.Length) return false;
                if (name[i] == prefix[i]) continue;
                return name[i] >= 0x80 && prefix[i] >= 0x80 && Escape(EncodeName(name)).StartsWith(Escape(EncodeName(prefix)), StringComparison.Ordinal);
            }
            return true;
        }

        /// <summary>A small read, by which to judge a server when other requests say nothing about it. The name may be the last probe's.</summary>
        public static Request ProbeBeside(string name)
        {
            var asItIs = name.EndsWith("?", StringComparison.Ordinal) || SizeOf(name) >= Rules.MaxName;
            return new Request(Op.Get, asItIs ? name : name + "?");
        }

        static int HeadLength(string name) => name.StartsWith(headStart, StringComparison.Ordinal) ? name.IndexOf(HeadEnd, headStart.Length) + 1 : 0;

        public static string DecodeName(byte[] name)
        {
            if (name.Length == 0 || name[0] != 0) return DecodePlain(name);
            var escaped = Escape(name);
            var end = HeadLength(escaped);
            return escaped.Substring(0, end) + DecodePlain(name.Skip(end).ToArray());
        }

        /// <summary>The bytes of a name without its head.</summary>
        public static int SizeOf(string name) => EncodedLength(name) - HeadLength(name);

        public static string CheckName(string name)
        {
            var end = HeadLength(name);
            var length = SizeOf(name);
            if (IsEscaped(name) && DecodeName(name.Skip(end).Select(c => unchecked((byte)c)).ToArray()) != name.Substring(end))
                throw Invalid("a name must be a well-formed string, or come from a place");
            if (length == 0 || length > Client.MaxName) throw Invalid($"a name is 1 to {Client.MaxName} bytes, not {length}");
            return name;
        }

        /// <summary>Encodes a name straight into a frame, so that it makes no garbage.</summary>
        public static void WriteName(ProtoWriter w, int start, string name)
        {
            var at = w.Skip(EncodedLength(name));
            Encode(name, w.Buffer, at);
            w.End(start);
        }

        public static byte[] EncodeName(string name)
        {
            var bytes = new byte[EncodedLength(name)];
            Encode(name, bytes, 0);
            return bytes;
        }

        static string Escape(byte[] name) => new string(Array.ConvertAll(name, b => (char)(b < 0x80 ? b : 0xdc00 + b)));

        // A name is bytes, and other clients can write one that is not UTF-8. Replacing its bad bytes could merge two
        // names. So each of its bytes from 0x80 up becomes the lone surrogate U+DC00 + byte, and calls take those back.
        static string DecodePlain(byte[] name)
        {
            try
            {
                return strictUtf8.GetString(name);
            }
            catch (ArgumentException)
            {
                return Escape(name);
            }
        }

        /// <summary>Whether a name has a lone surrogate after its head.</summary>
        static bool IsEscaped(string name)
        {
            for (var i = HeadLength(name); i < name.Length; i++)
            {
                if (char.IsSurrogatePair(name, i)) i++;
                else if (char.IsSurrogate(name[i])) return true;
            }
            return false;
        }

        static int EncodedLength(string name)
        {
            if (IsEscaped(name)) return name.Length;
            var length = name.Length;
            for (var i = HeadLength(name); i < name.Length; i++)
                length += name[i] < 0x80 ? 0 : name[i] < 0x800 || char.IsSurrogate(name[i]) ? 1 : 2;
            return length;
        }

        static void Encode(string name, byte[] bytes, int at)
        {
            var raw = IsEscaped(name) ? name.Length : HeadLength(name);
            for (var i = 0; i < raw; i++) bytes[at + i] = unchecked((byte)name[i]);
            strictUtf8.GetBytes(name, raw, name.Length - raw, bytes, at + raw);
        }
    }
}
