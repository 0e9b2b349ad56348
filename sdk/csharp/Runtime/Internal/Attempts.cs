using System;
using System.Security.Cryptography;

namespace Theseus.Internal
{
    /// <summary>
    /// One write's state between its attempts. It follows the rules for retrying in docs/protocol.md,
    /// so that the write takes effect at most once, however many servers it is sent to.
    /// </summary>
    sealed class Attempts
    {
        // How long one attempt has to itself. Within its tag range the server can get round a dead peer.
        const double MinRangeMs = 500, MaxRangeMs = 2000;
        // The tag range also allows for sending the value.
        const double BytesPerMs = 2000;
        // How long servers remember a write's attempts.
        const double RetryWindowMs = 10000;
        // How many attempts may outlast their tag ranges at no cost to the retry budget.
        const int FreeLapses = 2;

        static readonly RandomNumberGenerator random = RandomNumberGenerator.Create();

        Retry retry; // of the latest attempt; null if its server offered no retries
        ulong from; // the Until of the latest attempt that may have been applied
        int count;
        double began;

        /// <summary>The server's hint for the start of the next tag range.</summary>
        public ulong Earliest;

        public bool InDoubt => from != 0;

        /// <summary>
        /// Whether one of the first attempts failed only because its tag range ran out. A stall does that
        /// to many writes at once. They weren't refused, so their retries need no budget.
        /// </summary>
        public bool Lapsed => retry != null && Earliest != 0 && count <= FreeLapses;

        public static byte[] RandomBytes(int count)
        {
            var bytes = new byte[count];
            lock (random) random.GetBytes(bytes);
            return bytes;
        }

        /// <summary>How much is left of the tag range in doubt. A server refuses the next attempt until then.</summary>
        public double WaitMs(ClusterClock clock, Pace pace)
        {
            var now = clock.Now;
            return now == 0 || from <= now ? 0 : (from - now) / 1000.0 - pace.RoundTrip;
        }

        /// <summary>Whether the write can safely be sent to the server that has this clock.</summary>
        public bool MayGoTo(ClusterClock clock) => !InDoubt || clock.Now != 0 && Time.Now - began <= RetryWindowMs;

        /// <summary>Prepares an attempt at such a server.</summary>
        public Retry Next(Request request, ClusterClock clock, byte[] connection, Pace pace)
        {
            var now = clock.Now;
            if (now == 0) return retry = null;
            // Until an attempt is in doubt, the next is as good as a new write.
            if (!InDoubt) began = Time.Now;
            var rangeMs = Time.Backoff(Math.Max(MinRangeMs, 2 * pace.Overdue), count++, MaxRangeMs) + pace.RoundTrip;
            if (request.Value != null) rangeMs += request.Value.Length / BytesPerMs;
            return retry = new Retry
            {
                Id = InDoubt ? retry.Id : RandomBytes(16),
                Born = InDoubt ? retry.Born : now,
                Connection = connection,
                From = from,
                Until = Math.Max(now, Math.Max(from, Earliest)) + (ulong)(rangeMs * 1000),
            };
        }

        /// <summary>Notes that no attempt so far will ever be applied.</summary>
        public void Voided() => from = 0;

        /// <summary>Notes that the latest attempt may have been applied. Returns whether there may be another.</summary>
        public bool Lost()
        {
            from = retry == null ? 0 : retry.Until;
            return InDoubt;
        }
    }

    /// <summary>
    /// Estimates the cluster clock from the readings in one server's responses. An error in the
    /// estimate can delay a write or leave it unknown, but never apply it twice.
    /// </summary>
    sealed class ClusterClock
    {
        // How long a reading is preferred to slower ones.
        const double MemoryMs = 10000;

        ulong reading;
        double at, atWall;

        /// <summary>In microseconds, or 0 if the server offers no retries.</summary>
        public ulong Now => reading == 0 ? 0 : reading + (ulong)(AgeMs * 1000);

        // This goes by the wall clock too, because the other stops while a device sleeps.
        double AgeMs => Math.Max(Time.Now - at, Time.Wall - atWall - 1);

        /// <summary>Prefers the reading that was quickest to arrive, unless the server has just refused a request, perhaps because of the estimate.</summary>
        public void Note(Response response)
        {
            if (response.Clock != 0 && response.Code != Code.Unavailable && AgeMs <= MemoryMs && response.Clock <= Now) return;
            reading = response.Clock;
            at = Time.Now;
            atWall = Time.Wall;
        }
    }
}
