using System;
using System.Collections.Generic;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>What a client knows of its cluster.</summary>
    sealed class Directory
    {
        struct Strike
        {
            public int Count;
            public double Until; // by the wall clock, so that a long sleep forgives
        }

        readonly Dictionary<string, Strike> strikes = new Dictionary<string, Strike>();
        // Servers, and the last that were advised of each other region. A server that is cut off soon advises only its own.
        List<Server> lastSeen = new List<Server>();

        public string Cluster = "", Region;
        /// <summary>From the latest advice, for the next server.</summary>
        public byte[] Cookie;
        /// <summary>Best first, as a server last advised.</summary>
        public List<Server> Servers = new List<Server>();
        /// <summary>The latest server was reached by another address than its own, such as a load balancer's.</summary>
        public bool Indirect;

        public Directory(string region)
        {
            Region = region ?? "";
        }

        public void Learn(Advice advice)
        {
            if (Cluster == "") Cluster = advice.Cluster;
            if (Region == "" && advice.Server != null) Region = advice.Server.Region;
            Cookie = advice.Cookie ?? Cookie;
            if (advice.Servers.Count > 0) Servers = advice.Servers;
            lastSeen = Servers.Concat(lastSeen.Where(old => Servers.All(s => s.Region != old.Region))).ToList();
            // What a live server recommends this long after the trouble isn't retired.
            foreach (var old in strikes.Where(s => Time.Wall - s.Value.Until > Rules.AvoidForMs).ToList()) strikes.Remove(old.Key);
        }

        /// <summary>Avoids an address for a while.</summary>
        public void Avoid(string address, double ms = Rules.AvoidForMs) =>
            strikes[address] = new Strike { Count = Of(address).Count, Until = Math.Max(Of(address).Until, Time.Wall + ms) };

        /// <summary>Records a failed attempt.</summary>
        public void Failed(string address)
        {
            var count = Of(address).Count + 1;
            strikes[address] = new Strike { Count = count, Until = Of(address).Until };
            Avoid(address, Time.Backoff(Rules.AvoidForMs, Math.Max(count - Rules.MaxStrikes, 0), Rules.MaxHomePauseMs));
        }

        public void Forgive(string address) => strikes.Remove(address);

        public void ForgiveAttempts()
        {
            foreach (var failed in strikes.Where(s => s.Value.Count > 0).ToList()) Forgive(failed.Key);
        }

        /// <summary>The recommended addresses, best first: all, or the usable ones.</summary>
        public IEnumerable<string> Known(bool all) => Servers.Select(s => s.Address).Where(address => all || Usable(address));

        /// <summary>A usable server that is recommended above current, or null.</summary>
        public Server Better(Server current) => Above(current).FirstOrDefault(s => Time.Wall > Of(s.Address).Until);

        /// <summary>Whether a better server may become usable without further advice.</summary>
        public bool BetterLater(Server current) => Above(current).Any();

        /// <summary>Whether the client's region has a usable server other than current.</summary>
        public bool HasNeighbour(Server current) => Servers.Any(s => s.Region == Region && s.Id != current.Id && Usable(s.Address));

        /// <summary>The addresses that were last advised in a region.</summary>
        public IEnumerable<string> Inside(string region) => lastSeen.Where(s => s.Region == region).Select(s => s.Address);

        /// <summary>The addresses that may lead out of a region.</summary>
        public IEnumerable<string> Outside(string region, IEnumerable<string> named) => Rank(lastSeen.Select(s => s.Address).Concat(named).Except(Inside(region)));

        /// <summary>Ranks them all, unless the client may be behind a load balancer. The known addresses may then all be out of reach, so only one goes first.</summary>
        public IEnumerable<string> Candidates(IEnumerable<string> named, List<string> known) => !Indirect || known.Count == 0 ? Rank(named.Concat(known))
            : known.Take(1).Concat(Rank(named.Except(known)).Take(Rules.LaterRoundWidth / 2)).Concat(known.Skip(1));

        /// <summary>Adds the servers that are avoided though no attempt to connect has failed. They are better than none.</summary>
        public IEnumerable<string> AndUntried(IEnumerable<string> addresses) => addresses.Union(Known(true).Where(address => Of(address).Count == 0));

        /// <summary>Drops repeats, and puts those that have failed least first.</summary>
        public IEnumerable<string> Rank(IEnumerable<string> addresses) => addresses.Distinct().OrderBy(a => Of(a).Count + (Usable(a) ? 0 : 1));

        /// <summary>Leaves out those that are taken for retired, unless they are the way home.</summary>
        IEnumerable<Server> Above(Server current) => Servers.TakeWhile(s => s.Id != current.Id && (current.Region != Region || s.Region == Region))
            .Where(s => Of(s.Address).Count < Rules.MaxStrikes || current.Region != Region && s.Region == Region);

        bool Usable(string address) => Of(address).Count < Rules.MaxStrikes && Time.Wall > Of(address).Until;

        Strike Of(string address)
        {
            Strike strike;
            strikes.TryGetValue(address, out strike);
            return strike;
        }
    }
}
