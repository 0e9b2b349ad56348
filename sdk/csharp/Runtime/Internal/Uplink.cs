using System;

namespace Theseus.Internal
{
    /// <summary>Bounds the followers of all of a client's chains by what its link has lately carried. What has been sent can't be merged, so more would only queue there.</summary>
    sealed class Uplink
    {
        int following;
        double drained, at; // bytes of answered writes, fading with DrainTimeMs

        public bool HasRoom(Request write)
        {
            Fade();
            return following + Bytes(write) <= Math.Max(Rules.MinFollowerBytes, drained);
        }

        public void AddFollower(Request write) => following += Bytes(write);

        public void RemoveFollower(Request write) => following -= Bytes(write);

        public void Answered(Request write)
        {
            Fade();
            drained += Bytes(write);
        }

        static int Bytes(Request write) => (write.Value?.Length ?? 0) + Rules.WriteOverhead;

        void Fade()
        {
            var now = Time.Now;
            drained *= Math.Exp((at - now) / Rules.DrainTimeMs);
            at = now;
        }
    }
}
