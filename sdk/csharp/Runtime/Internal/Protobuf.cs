using System;
using System.IO;
using System.Text;

namespace Theseus.Internal
{
    // The protobuf wire format, by hand. A Unity package can't depend on the usual library, which also makes three times
    // the garbage: see journal/client-libraries.md. TestCSharpCodec holds the messages to client.proto.

    /// <summary>Writes messages into a buffer that is used again. Fields with their default value are left out.</summary>
    sealed class ProtoWriter
    {
        const int FirstBytes = 1 << 10, KeptBytes = 256 << 10;

        public byte[] Buffer { get; private set; } = new byte[FirstBytes];
        public int Length { get; private set; }

        public void Clear()
        {
            if (Buffer.Length > KeptBytes) Buffer = new byte[FirstBytes];
            Length = 0;
        }

        /// <summary>Makes room for so many bytes, and returns where they go.</summary>
        public int Skip(int count)
        {
            if (Length + count > Buffer.Length)
            {
                var larger = new byte[Math.Max(2 * Buffer.Length, Length + count)];
                Array.Copy(Buffer, larger, Length);
                Buffer = larger;
            }
            return (Length += count) - count;
        }

        /// <summary>Starts a nested message, and returns the argument for End.</summary>
        public int Begin(uint field)
        {
            Varint(field << 3 | 2);
            return Length;
        }

        /// <summary>Puts the nested message's length before it.</summary>
        public void End(int start)
        {
            var size = Length - start;
            Varint((ulong)size);
            var prefix = Length - start - size;
            Array.Copy(Buffer, start, Buffer, start + prefix, size);
            Length = start;
            Varint((ulong)size);
            Length += size;
        }

        public ProtoWriter Number(uint field, ulong value)
        {
            if (value == 0) return this;
            Varint(field << 3);
            Varint(value);
            return this;
        }

        public ProtoWriter Flag(uint field, bool value) => Number(field, value ? 1u : 0u);

        public ProtoWriter Signed(uint field, long value) => Number(field, unchecked((ulong)((value << 1) ^ (value >> 63))));

        public ProtoWriter Fixed32(uint field, uint value) => Fixed(field << 3 | 5, value, 4);

        public ProtoWriter Fixed64(uint field, ulong value) => Fixed(field << 3 | 1, value, 8);

        public ProtoWriter Text(uint field, string value) => Bytes(field, Encoding.UTF8.GetBytes(value ?? ""));

        public ProtoWriter Bytes(uint field, byte[] value)
        {
            if (value == null || value.Length == 0) return this;
            Varint(field << 3 | 2);
            Varint((ulong)value.Length);
            var at = Skip(value.Length);
            Array.Copy(value, 0, Buffer, at, value.Length);
            return this;
        }

        ProtoWriter Fixed(uint key, ulong value, int size)
        {
            if (value == 0) return this;
            Varint(key);
            for (var i = 0; i < size; i++) Byte((byte)(value >> 8 * i & 0xff));
            return this;
        }

        void Varint(ulong value)
        {
            for (; value >= 0x80; value >>= 7) Byte((byte)(value & 0x7f | 0x80));
            Byte((byte)value);
        }

        void Byte(byte value)
        {
            var at = Skip(1);
            Buffer[at] = value;
        }
    }

    /// <summary>Reads one message, a field at a time. Fields that the caller ignores are skipped.</summary>
    struct ProtoReader
    {
        readonly byte[] bytes;
        readonly int end;
        int at, start, length; // start and length are of the current field's bytes

        public ProtoReader(byte[] bytes, int at, int end) : this()
        {
            this.bytes = bytes;
            this.at = at;
            this.end = end;
        }

        public ulong Field { get; private set; }
        public ulong Number { get; private set; }
        public bool Flag => Number != 0;
        public bool AtEnd => at == end;

        public bool Next()
        {
            if (at == end) return false;
            var key = Varint();
            Field = key >> 3;
            Number = 0;
            length = 0;
            switch (key & 7)
            {
                case 0: Number = Varint(); break;
                case 1: Number = Fixed(8); break;
                case 2: Take(Varint()); break;
                case 5: Number = Fixed(4); break;
                default: throw Malformed();
            }
            return true;
        }

        public ProtoReader Message() => new ProtoReader(bytes, start, start + length);

        public string Text() => Encoding.UTF8.GetString(bytes, start, length);

        public byte[] Bytes()
        {
            if (length == 0) return Array.Empty<byte>();
            var copy = new byte[length];
            Buffer.BlockCopy(bytes, start, copy, 0, length);
            return copy;
        }

        public string Version() => Hex.Of(bytes, start, length);

        public void CopyTo(byte[] target, int offset) => Buffer.BlockCopy(bytes, start, target, offset, length);

        /// <summary>Makes the next bytes the current field's.</summary>
        public void Take(ulong count)
        {
            if (count > (ulong)(end - at)) throw Malformed();
            start = at;
            length = (int)count;
            at += length;
        }

        ulong Fixed(uint size)
        {
            Take(size);
            ulong value = 0;
            for (var i = 0; i < size; i++) value |= (ulong)bytes[start + i] << 8 * i;
            return value;
        }

        public ulong Varint()
        {
            ulong value = 0;
            for (var shift = 0; shift < 64 && at < end; shift += 7)
            {
                value |= (ulong)(bytes[at] & 0x7f) << shift;
                if (bytes[at++] < 0x80) return value;
            }
            throw Malformed();
        }

        public long Signed()
        {
            var zigzag = Varint();
            return (long)(zigzag >> 1) ^ -(long)(zigzag & 1);
        }

        static IOException Malformed() => new IOException("a malformed frame");
    }

    /// <summary>Versions are shown to the application in hex.</summary>
    static class Hex
    {
        public const string Digits = "0123456789abcdef";

        [ThreadStatic] static char[] scratch;

        public static char[] Scratch(int length) => scratch?.Length >= length ? scratch : scratch = new char[length];

        public static string Of(byte[] bytes, int start, int length)
        {
            var hex = Scratch(2 * length);
            for (var i = 0; i < 2 * length; i++) hex[i] = Digits[bytes[start + i / 2] >> 4 - i % 2 * 4 & 15];
            return new string(hex, 0, 2 * length);
        }

        public static bool IsValid(string hex)
        {
            foreach (var digit in hex)
                if (Digits.IndexOf(digit) < 0) return false;
            return hex.Length % 2 == 0;
        }

        public static byte[] Parse(string hex)
        {
            var bytes = new byte[hex.Length / 2];
            for (var i = 0; i < bytes.Length; i++) bytes[i] = (byte)(Digits.IndexOf(hex[2 * i]) << 4 | Digits.IndexOf(hex[2 * i + 1]));
            return bytes;
        }
    }
}
