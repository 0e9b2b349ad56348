using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>A target as given to ConnectAsync.</summary>
    sealed class StableName
    {
        const int DefaultPort = 7400;
        const double LookupTimeoutMs = 3000;
        const string FilePrefix = "file:";

        readonly string target;

        public StableName(string target)
        {
            this.target = target ?? "";
            if (!IsFile) Split(this.target);
        }

        bool IsFile => target.StartsWith(FilePrefix, StringComparison.Ordinal);

        /// <summary>What the latest lookup to succeed has found.</summary>
        public List<string> Latest { get; private set; } = new List<string>();

        public override string ToString() => target;

        /// <summary>Returns the addresses that the name stands for now, in random order.</summary>
        public async Task<List<string>> LookUp(CancellationToken stop)
        {
            var listed = Split(IsFile ? await Task.Run(() => File.ReadAllText(target.Substring(FilePrefix.Length))) : target);
            using (var deadline = new Deadline(LookupTimeoutMs, stop))
            {
                var found = await Task.WhenAll(listed.Select(address => Expand(address, deadline.Token)));
                return Latest = found.SelectMany(addresses => addresses).OrderBy(_ => Time.Jitter(1)).ToList();
            }
        }

        public static DnsEndPoint Parse(string address)
        {
            var match = Regex.Match(address, @"\A(?:\[([0-9a-fA-F:.]+)\]|([\w.-]+))(?::([0-9]{1,5}))?\z");
            var port = match.Groups[3].Success ? int.Parse(match.Groups[3].Value) : DefaultPort;
            if (!match.Success || port == 0 || port > IPEndPoint.MaxPort)
                throw Requests.Invalid($"\"{address}\" is not HOST:PORT; give a server's --listen address, such as localhost:{DefaultPort}");
            return new DnsEndPoint(match.Groups[1].Value + match.Groups[2].Value, port);
        }

        public static Task<IPAddress[]> Resolve(string host)
        {
            IPAddress ip;
            return IPAddress.TryParse(host, out ip) ? Task.FromResult(new[] { ip }) : Dns.GetHostAddressesAsync(host);
        }

        /// <summary>A DNS name may stand for many servers. One that doesn't, or that fails, is left for the dialer.</summary>
        static async Task<IEnumerable<string>> Expand(string address, CancellationToken stop)
        {
            var named = Parse(address);
            var lookup = Resolve(named.Host);
            lookup.Detach();
            if (!await Time.Within(lookup, stop) || lookup.IsFaulted || lookup.Result.Length < 2 || named.Host == "localhost") return new[] { address };
            return lookup.Result.Select(ip => new IPEndPoint(ip, named.Port).ToString());
        }

        /// <summary>Splits a list at commas and white space. # starts a comment.</summary>
        static string[] Split(string list)
        {
            var addresses = Regex.Split(Regex.Replace(list, "#.*", ""), @"[\s,]+").Where(a => a != "").ToArray();
            if (addresses.Length == 0) throw Requests.Invalid("no address is listed; give HOST:PORT,... or file:PATH");
            foreach (var address in addresses) Parse(address);
            return addresses;
        }
    }
}
