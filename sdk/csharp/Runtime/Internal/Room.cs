using System;

namespace Theseus.Internal
{
    /// <summary>Keeps a connection's requests within its server's limits. The rest ask again at each tick. See "Pacing" in docs/protocol.md.</summary>
    sealed class Room
    {
        const double ReserveMs = 100; // several ticks

        int free = Rules.MaxUnderWayBytes;
        int least = Rules.MaxUnderWayBytes / Rules.MaxUnderWay; // that a request takes, which bounds their number
        double intervalMs; // between requests, at the token's rate
        double paidAt; // when that rate will have paid for those so far
        double reservedUntil; // for an urgent request that didn't fit
        int largest; // of the values in one answer

        /// <summary>Bytes of values.</summary>
        public long Received { get; private set; }

        /// <summary>When a request last had to wait. A refusal of one that is older may be for a limit that the hello doesn't tell, and no sign of overload.</summary>
        public double CrowdedAt { get; private set; }

        /// <summary>Takes any limits that a response has, and the size of a large one.</summary>
        public void Note(Response response)
        {
            var size = response.Value?.Length ?? 0;
            for (var i = 0; i < response.Receipt?.Objects.Count; i++) size += response.Receipt.Objects[i].Value?.Length ?? 0;
            if (size > Rules.RequestOverhead) Received += size;
            largest = Math.Max(largest, size);
            if (response.RequestsPerS == 0 || response.MaxRequests == 0) return;
            least = Rules.MaxUnderWayBytes / Math.Min(response.MaxRequests, Rules.MaxUnderWay);
            intervalMs = 1000.0 / response.RequestsPerS;
        }

        /// <summary>The renewal of a lock goes first, and a write in doubt. Neither can wait for a burst, and no other call gains if they fail.</summary>
        public bool Fits(Request request, bool inDoubt, int answerBytes)
        {
            var urgent = inDoubt || request.Update.Verb == Verb.Expire && request.Update.Condition?.Match != null;
            var fits = SizeOf(request, answerBytes) <= free && paidAt - Time.Now <= Rules.BurstTimeMs && (urgent || Time.Now >= reservedUntil);
            if (urgent) reservedUntil = fits ? 0 : Time.Now + ReserveMs;
            if (fits) return true;
            if (intervalMs > 1e-6) CrowdedAt = Time.Now; // with no rate, nothing would pace the retries
            return false;
        }

        /// <summary>Returns what must be given back. A probe takes it whether or not that fits.</summary>
        public int Take(Request request, int answerBytes)
        {
            if (request.Op == Op.Ping) return 0;
            paidAt = Math.Max(paidAt, Time.Now) + (1 + (request.Steps?.Length ?? 0)) * intervalMs;
            free -= SizeOf(request, answerBytes);
            return SizeOf(request, answerBytes);
        }

        public void Give(int taken) => free += taken;

        /// <summary>
        /// Is for a read that has been refused, given what Received was as it was sent. If it came behind large answers, the server had no room
        /// for its own, which the client couldn't know of. The result is then what to allow for that next time, and otherwise 0.
        /// </summary>
        public int AnswerBytes(long before) => Received - before < Rules.CrowdingBytes ? 0 : largest;

        int SizeOf(Request request, int answerBytes) => Math.Min(Math.Max(least, request.Size + answerBytes + Rules.RequestOverhead), Rules.MaxUnderWayBytes);
    }
}
