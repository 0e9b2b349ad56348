using System;

namespace Theseus.Internal
{
    /// <summary>Keeps a connection's requests within its server's limits. The rest ask again at each tick. See "Pacing" in docs/protocol.md.</summary>
    sealed class Room
    {
        int free = Rules.MaxUnderWayBytes;
        int least = Rules.MaxUnderWayBytes / Rules.MaxUnderWay; // that a request takes, which bounds their number
        double intervalMs; // between requests, at the token's rate
        double paidAt; // when that rate will have paid for those so far

        /// <summary>When a request last had to wait. A refusal of one that is older may be for a limit that the hello doesn't tell, and no sign of overload.</summary>
        public double CrowdedAt { get; private set; }

        /// <summary>Takes any limits that a response has.</summary>
        public void Note(Response response)
        {
            if (response.RequestsPerS == 0 || response.MaxRequests == 0) return;
            least = Rules.MaxUnderWayBytes / Math.Min(response.MaxRequests, Rules.MaxUnderWay);
            intervalMs = 1000.0 / response.RequestsPerS;
        }

        public bool Fits(Request request)
        {
            if (SizeOf(request) <= free && paidAt - Time.Now <= Rules.BurstTimeMs) return true;
            if (intervalMs > 1e-6) CrowdedAt = Time.Now; // with no rate, nothing would pace the retries
            return false;
        }

        /// <summary>Returns what must be given back. A probe takes it whether or not that fits.</summary>
        public int Take(Request request)
        {
            if (request.Op == Op.Ping) return 0;
            paidAt = Math.Max(paidAt, Time.Now) + (1 + (request.Steps?.Length ?? 0)) * intervalMs;
            free -= SizeOf(request);
            return SizeOf(request);
        }

        public void Give(int taken) => free += taken;

        int SizeOf(Request request) => Math.Min(Math.Max(least, request.Size + Rules.RequestOverhead), Rules.MaxUnderWayBytes);
    }
}
