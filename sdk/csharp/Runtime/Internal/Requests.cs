using System;
using System.Linq;
using System.Text;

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
            update.TtlMs = ttl.HasValue ? (ulong)Math.Ceiling(ttl.Value.TotalMilliseconds) : 0;
            var plain = update.Verb <= Verb.Delete && update.Condition == null && !ttl.HasValue && !update.KeepTtl;
            var op = !plain ? Op.Update : update.Verb == Verb.Put ? Op.Put : update.Verb == Verb.Delete ? Op.Delete : Op.Get;
            return new Request(op, EncodeName(name)) { Update = update, Value = update.Verb == Verb.Put ? CopyValue(value) : null };
        }

        public static Request WatchPlace(string prefix)
        {
            var name = EncodeName(prefix);
            var open = prefix.IndexOf('{');
            if (open < 0 || prefix.IndexOf('}', open) < open + 2)
                throw Invalid("\"" + prefix + "\" is not within a place: the prefix must include a whole {tag}, as {plaza}/ does");
            return new Request(Op.WatchPlace, name);
        }

        public static byte[] CopyValue(byte[] value)
        {
            if (value == null) throw Invalid("a value may be empty, but not null");
            if (value.Length > Client.MaxValue) throw Invalid($"a value is at most {Client.MaxValue} bytes, not {value.Length}");
            return (byte[])value.Clone();
        }

        // A name is bytes, and other clients can write one that is not UTF-8. Replacing its bad bytes could merge two
        // names. So each of its bytes from 0x80 up becomes the lone surrogate U+DC00 + byte, and calls take those back.
        public static string DecodeName(byte[] name)
        {
            try
            {
                return strictUtf8.GetString(name);
            }
            catch (ArgumentException)
            {
                return new string(name.Select(b => (char)(b < 0x80 ? b : 0xdc00 + b)).ToArray());
            }
        }

        public static byte[] EncodeName(string name)
        {
            byte[] bytes;
            try
            {
                bytes = strictUtf8.GetBytes(name ?? "");
            }
            catch (ArgumentException)
            {
                bytes = name.Select(c => unchecked((byte)c)).ToArray();
                if (DecodeName(bytes) != name) throw Invalid("a name must be a well-formed string, or come from a place");
            }
            if (bytes.Length == 0 || bytes.Length > Client.MaxName) throw Invalid($"a name is 1 to {Client.MaxName} bytes, not {bytes.Length}");
            return bytes;
        }
    }
}
