using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Numerics;

namespace Theseus.Internal
{
    /// <summary>
    /// Verifies an ECDSA signature on the curve P-256 (FIPS 186-5, section 6.4.2), since Mono's ECDsa is not
    /// implemented. Every input is public, so nothing here needs to take constant time.
    /// TestCSharpSignatures holds it to Go's. See journal/client-libraries.md for what was tried instead.
    /// </summary>
    static class P256
    {
        static readonly BigInteger P = Hex("ffffffff00000001000000000000000000000000ffffffffffffffffffffffff");
        static readonly BigInteger N = Hex("ffffffff00000000ffffffffffffffffbce6faada7179e84f3b9cac2fc632551");
        static readonly Point G = new Point(
            Hex("6b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296"),
            Hex("4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5"), 1);

        /// <summary>In Jacobian coordinates. Z is 0 at infinity, which is therefore the default.</summary>
        struct Point
        {
            public readonly BigInteger X, Y, Z;

            public Point(BigInteger x, BigInteger y, BigInteger z)
            {
                X = Mod(x);
                Y = Mod(y);
                Z = Mod(z);
            }
        }

        /// <param name="key">An uncompressed point. It comes from the application, and is trusted to be on the curve.</param>
        public static bool Verify(byte[] key, byte[] hash, byte[] rBytes, byte[] sBytes)
        {
            BigInteger r = Unsigned(rBytes), s = Unsigned(sBytes);
            if (key.Length != 65 || key[0] != 4 || r.IsZero || s.IsZero || r >= N || s >= N) return false;
            var q = new Point(Unsigned(key.Skip(1).Take(32)), Unsigned(key.Skip(33)), 1);
            var inverse = BigInteger.ModPow(s, N - 2, N);
            BigInteger u1 = Unsigned(hash) * inverse % N, u2 = r * inverse % N;
            var sum = default(Point); // becomes u1 G + u2 Q
            for (var bit = 255; bit >= 0; bit--)
            {
                sum = Twice(sum);
                if (!(u1 >> bit).IsEven) sum = Add(sum, G);
                if (!(u2 >> bit).IsEven) sum = Add(sum, q);
            }
            return !sum.Z.IsZero && Mod(sum.X * BigInteger.ModPow(sum.Z * sum.Z, P - 2, P)) % N == r;
        }

        static Point Twice(Point a)
        {
            BigInteger yy = Mod(a.Y * a.Y), zz = Mod(a.Z * a.Z);
            BigInteger s = Mod(4 * a.X * yy), m = Mod(3 * (a.X - zz) * (a.X + zz));
            var x = Mod(m * m - 2 * s);
            return new Point(x, m * (s - x) - 8 * yy * yy, 2 * a.Y * a.Z);
        }

        /// <summary>b.Z must be 1.</summary>
        static Point Add(Point a, Point b)
        {
            if (a.Z.IsZero) return b;
            var zz = Mod(a.Z * a.Z);
            BigInteger h = Mod(b.X * zz - a.X), r = Mod(b.Y * zz * a.Z - a.Y);
            if (h.IsZero) return r.IsZero ? Twice(a) : default(Point);
            BigInteger hh = Mod(h * h), hhh = Mod(hh * h), v = Mod(a.X * hh);
            var x = Mod(r * r - hhh - 2 * v);
            return new Point(x, r * (v - x) - a.Y * hhh, a.Z * h);
        }

        static BigInteger Mod(BigInteger n)
        {
            n %= P;
            return n.Sign < 0 ? n + P : n;
        }

        static BigInteger Unsigned(IEnumerable<byte> bigEndian) => new BigInteger(bigEndian.Reverse().Concat(new byte[] { 0 }).ToArray());

        static BigInteger Hex(string digits) => BigInteger.Parse("0" + digits, NumberStyles.HexNumber, CultureInfo.InvariantCulture);
    }
}
