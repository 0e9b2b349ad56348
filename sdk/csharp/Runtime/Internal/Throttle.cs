using System;

namespace Theseus.Internal
{
    /// <summary>
    /// Fails a connection's excess of large writes in the client, while its server says that it is overloaded. A server must read
    /// a write to refuse it, so otherwise the excess could wait in sockets until its deadlines. See "Pacing" in docs/protocol.md.
    /// </summary>
    sealed class Throttle
    {
        int underWay; // bytes
        double carried; // the bytes applied, which fade with CarryTimeMs
        double at, until;

        /// <summary>Whether an attempt with so many bytes of values may be sent. A write in doubt always may, since it can no longer fail cleanly.</summary>
        public bool Admits(int bytes, bool inDoubt, double now) =>
            bytes <= Rules.LargeBytes || inDoubt || now >= until || underWay < Math.Max(Rules.MinThrottleBytes, Carried(now));

        /// <summary>End must follow.</summary>
        public void Begin(int bytes)
        {
            if (bytes > Rules.LargeBytes) underWay += bytes;
        }

        /// <summary>Takes the attempt's answer, which is null if it had none.</summary>
        public void End(int bytes, Response response, double now)
        {
            if (bytes <= Rules.LargeBytes) return;
            underWay -= bytes;
            if (response == null) return;
            if (response.IsOverloaded) until = now + Rules.ThrottleTimeMs;
            if (response.Code == Code.Unavailable || response.Code == Code.Unknown) return;
            carried = Carried(now) + bytes;
            at = now;
        }

        double Carried(double now) => carried * Math.Exp((at - now) / Rules.CarryTimeMs);
    }
}
