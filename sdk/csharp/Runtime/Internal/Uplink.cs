using System;

namespace Theseus.Internal
{
    /// <summary>Bounds the followers of all of a client's chains by what its link has lately carried. What has been sent can't be merged, so more would only queue there.</summary>
    sealed class Uplink
    {
        int following;
        double drained, at; // bytes of answered writes, fading with DrainTimeMs
        double paced; // bytes in that time, at the pace of the latest write. A client that writes seldom drains little, however fast its link

        public bool HasRoom(Request write)
        {
            Fade();
            return following + write.Size <= Math.Max(Rules.MinFollowerBytes, Math.Max(drained, paced));
        }

        public void AddFollower(Request write) => following += Bytes(write);

        public void RemoveFollower(Request write) => following -= Bytes(write);

        public void Answered(Request write, double tookMs)
        {
            paced = Math.Min(write.Size * Rules.DrainTimeMs / Math.Max(tookMs, 1), Rules.MaxPacedFollowerBytes);
            Fade();
            drained += Bytes(write);
        }

        static int Bytes(Request write) => write.Size + Rules.WriteOverhead;

        void Fade()
        {
            var now = Time.Now;
            drained *= Math.Exp((at - now) / Rules.DrainTimeMs);
            at = now;
        }
    }
}
