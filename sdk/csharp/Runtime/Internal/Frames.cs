using System;
using System.IO;

namespace Theseus.Internal
{
    /// <summary>Reads and writes the frames of one connection. See "Frames" in docs/protocol.md.</summary>
    sealed class Frames
    {
        const int BufferBytes = 80 << 10; // holds a frame with a value of 64 KB

        readonly Stream stream;
        readonly Action heard;
        readonly byte[] usual = new byte[BufferBytes];
        byte[] buffer;
        int at, end;

        /// <param name="heard">Is called whenever bytes arrive, even in the middle of a frame.</param>
        public Frames(Stream stream, Action heard)
        {
            this.stream = stream;
            this.heard = heard;
            buffer = usual;
        }

        /// <summary>Once the server has sent a checksummed frame, both sides send only those.</summary>
        public bool Checksummed { get; private set; }

        public void Append(ProtoWriter batch, Request request, ulong id)
        {
            var header = batch.Skip(Checksummed ? 12 : 4);
            var body = batch.Length;
            request.Encode(batch, id);
            var length = (uint)(batch.Length - body);
            SetWord(batch.Buffer, header, Checksummed ? ~length : length);
            if (!Checksummed) return;
            SetWord(batch.Buffer, header + 4, length);
            SetWord(batch.Buffer, header + 8, Crc32c.Of(batch.Buffer, body, (int)length));
        }

        /// <summary>Blocks until a whole frame has come.</summary>
        public Response Read()
        {
            uint length = ReadWord(), sum = 0;
            Checksummed |= length >> 24 == 0xff;
            if (Checksummed)
            {
                length = ~length;
                if (ReadWord() != length) throw Damaged();
                sum = ReadWord();
            }
            if (length > Rules.MaxFrame) throw new IOException("this is not a Theseus server's --listen port, or it needs TLS");
            var body = Take((int)length);
            if (Checksummed && Crc32c.Of(buffer, body, (int)length) != sum) throw Damaged();
            return new Response(new ProtoReader(buffer, body, at));
        }

        public static Exception Damaged() => new IOException("a frame was damaged on its way");

        /// <summary>Returns where in the buffer the next so many bytes are.</summary>
        int Take(int count)
        {
            if (end - at < count)
            {
                var next = count > BufferBytes ? new byte[count] : usual;
                Buffer.BlockCopy(buffer, at, next, 0, end -= at);
                buffer = next;
                at = 0;
            }
            while (end - at < count)
            {
                var n = stream.Read(buffer, end, buffer.Length - end);
                if (n == 0) throw new IOException("the connection was closed");
                end += n;
                heard();
            }
            return (at += count) - count;
        }

        uint ReadWord()
        {
            var i = Take(4);
            return (uint)buffer[i] << 24 | (uint)buffer[i + 1] << 16 | (uint)buffer[i + 2] << 8 | buffer[i + 3];
        }

        static void SetWord(byte[] bytes, int at, uint word)
        {
            for (var i = 0; i < 4; i++) bytes[at + i] = (byte)(word >> 24 - 8 * i & 0xff);
        }
    }

    /// <summary>The Castagnoli checksum, which .NET Standard lacks.</summary>
    static class Crc32c
    {
        static readonly uint[] table = MakeTable();

        public static uint Of(byte[] bytes) => Of(bytes, 0, bytes.Length);

        public static uint Of(byte[] bytes, int at, int count)
        {
            var crc = uint.MaxValue;
            for (var i = at; i < at + count; i++) crc = table[(crc ^ bytes[i]) & 0xff] ^ crc >> 8;
            return ~crc;
        }

        static uint[] MakeTable()
        {
            var made = new uint[256];
            for (uint i = 0; i < 256; i++)
            {
                var crc = i;
                for (var bit = 0; bit < 8; bit++) crc = crc >> 1 ^ ((crc & 1) != 0 ? 0x82f63b78 : 0);
                made[i] = crc;
            }
            return made;
        }
    }
}
