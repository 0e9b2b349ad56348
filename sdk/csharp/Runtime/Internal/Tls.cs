using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Security.Authentication;
using System.Security.Cryptography;
using System.Security.Cryptography.X509Certificates;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// TLS that trusts only one cluster's authorities. The platform does the handshake, and so proves that the server
    /// holds its certificate's key. .NET Standard 2.0 has no way to give it a private root, and Mono's X509Chain can't
    /// check ECDSA, so the certificate is checked here. The chain always has one link, signed with P-256 and SHA-256.
    /// </summary>
    sealed class Tls
    {
        const string ServerName = "server.theseus.internal";

        readonly List<byte[]> authorities = new List<byte[]>(); // their public keys
        volatile byte[] signed; // the last certificate whose signature was good; all servers share one

        public Tls(string caPem)
        {
            try
            {
                foreach (Match block in Regex.Matches(caPem, "-----BEGIN CERTIFICATE-----([^-]*)-----END CERTIFICATE-----"))
                    authorities.Add(new X509Certificate2(Convert.FromBase64String(block.Groups[1].Value)).GetPublicKey());
            }
            catch (Exception e)
            {
                throw Requests.Invalid("CaPem is damaged: " + e.Message);
            }
            if (authorities.Count == 0) throw Requests.Invalid("no certificate is in CaPem; give the text of ca.pem, not its path");
        }

        /// <summary>Shakes hands off the loop. TLS 1.2 is the newest that Mono and Unity have.</summary>
        public Task<Stream> Secure(Stream socket) => Task.Factory.StartNew(() =>
        {
            var objection = "";
            var stream = new BlockingTls(socket, (sender, certificate, chain, errors) => (objection = Objection(certificate)) == null);
            try
            {
                stream.AuthenticateAsClientAsync(ServerName, null, SslProtocols.Tls12, false).GetAwaiter().GetResult();
            }
            catch (Exception e)
            {
                throw new IOException("no TLS with a server of this CA: " + (string.IsNullOrEmpty(objection) ? e.GetBaseException().Message : objection));
            }
            if (objection != null) throw new IOException("the server's certificate was not checked");
            return (Stream)stream;
        }, CancellationToken.None, TaskCreationOptions.LongRunning, TaskScheduler.Default);

        /// <summary>Returns null if the certificate is trusted.</summary>
        string Objection(X509Certificate shown)
        {
            if (shown == null) return "it showed no certificate";
            var der = shown.GetRawCertData();
            var known = signed;
            if ((known == null || !known.SequenceEqual(der)) && !IsSigned(der)) return "its certificate is from another authority";
            signed = der;
            var certificate = new X509Certificate2(der);
            if (certificate.GetNameInfo(X509NameType.SimpleName, false) != ServerName) return "its certificate is not a server's";
            if (DateTime.Now < certificate.NotBefore || DateTime.Now > certificate.NotAfter) return "its certificate has expired, or this device's clock is wrong";
            return null;
        }

        // A certificate is SEQUENCE { what is signed, algorithm, BIT STRING { 0, SEQUENCE { r, s } } }.
        bool IsSigned(byte[] der)
        {
            var parts = Children(der);
            if (parts.Count != 3) return false;
            var signature = Children(Content(parts[2]).Skip(1).ToArray());
            if (signature.Count != 2) return false;
            using (var sha = new SHA256Managed())
            {
                var hash = sha.ComputeHash(parts[0]);
                return authorities.Any(key => P256.Verify(key, hash, Content(signature[0]), Content(signature[1])));
            }
        }

        static byte[] Content(byte[] element) => element.Skip(element.Length < 2 ? 2 : HeaderSize(element, 0)).ToArray();

        static int HeaderSize(byte[] der, int at) => der[at + 1] < 0x80 ? 2 : 2 + (der[at + 1] & 0x7f);

        /// <summary>The DER elements inside one, each with its header. A malformed element has none.</summary>
        static List<byte[]> Children(byte[] element)
        {
            var content = Content(element);
            var children = new List<byte[]>();
            for (var at = 0; at + 2 <= content.Length;)
            {
                var header = HeaderSize(content, at);
                var length = header == 2 ? content[at + 1] : content.Skip(at + 2).Take(header - 2).Aggregate(0, (n, b) => n << 8 | b);
                if (header > 4 || at + header + length > content.Length) return new List<byte[]>();
                children.Add(content.Skip(at).Take(header + length).ToArray());
                at += header + length;
            }
            return children;
        }
    }
}
