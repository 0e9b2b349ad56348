using System;

namespace Theseus.Internal
{
    /// <summary>
    /// Tells when an answer was made, by Time.Wall. An answer gives the time that an object had left then,
    /// and may since have waited for seconds in a slow link or a stopped process.
    /// Every answer has a reading of the cluster clock. The one that was quickest to arrive relates the two clocks.
    /// </summary>
    sealed class Freshest
    {
        double lead = double.NegativeInfinity; // of the cluster clock over Slowed, at least, in milliseconds

        public void Note(ulong clock)
        {
            if (clock != 0) lead = Math.Max(lead, clock / 1000.0 - Slowed(Time.Wall));
        }

        /// <summary>The latest time at which an answer with this reading can have been made.</summary>
        public double MadeAt(double askedAt, ulong clock)
        {
            var now = Time.Wall;
            var age = clock == 0 ? 0 : lead + Slowed(now) - clock / 1000.0;
            if (age <= now - askedAt + 1) return now - Math.Max(age, 0);
            lead -= age; // it came from a clock that was ahead of this one
            return now;
        }

        /// <summary>Runs slow by more than timers drift, so that a lead which is too high doesn't last.</summary>
        static double Slowed(double wall) => wall - wall / 5000;
    }
}
