using System.Collections.Generic;

namespace Theseus.Internal
{
    /// <summary>
    /// The addresses that a race has yet to try. One that is no advised server's own may be a load balancer's,
    /// and lead to another server each time. So while its hellos go unanswered, it is tried again after the others.
    /// </summary>
    sealed class Lineup
    {
        readonly List<string> fresh, advised, again = new List<string>();
        double until = Time.Now + Rules.MaxDialTimeoutMs;

        public Lineup(List<string> fresh, List<string> advised)
        {
            this.fresh = fresh;
            this.advised = advised;
        }

        /// <summary>Returns null if no address is left.</summary>
        public string Take()
        {
            var from = fresh.Count > 0 || Time.Now >= until ? fresh : again;
            if (from.Count == 0) return null;
            var address = from[0];
            from.RemoveAt(0);
            if (!advised.Contains(address)) again.Add(address);
            return address;
        }

        /// <summary>Drops an address that has refused an attempt, rather than left it unanswered.</summary>
        public void Failed(string address, double tookMs)
        {
            if (tookMs < Rules.MinDialTimeoutMs / 2) again.Remove(address);
        }

        /// <summary>Ends the repeats, which would keep the client from a server that it can fall back on.</summary>
        public void Answered() => until = 0;
    }
}
