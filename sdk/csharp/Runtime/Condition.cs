using System.Linq;
using Theseus.Internal;

namespace Theseus
{
    /// <summary>
    /// A write with a condition throws ConditionFailedException, and changes nothing, unless the
    /// condition holds. The token must grant reading the name as well as writing it.
    /// </summary>
    public sealed class Condition
    {
        internal readonly uint Kind; // as in client.proto
        internal readonly byte[] Match;
        internal Bounds Totals { get; private set; } // that an add may leave. Its kind is then none

        Condition(uint kind, byte[] match = null)
        {
            Kind = kind;
            Match = match;
        }

        /// <summary>The object must exist, and still have the version that a read or write returned.</summary>
        public static Condition IfVersion(string version)
        {
            if (string.IsNullOrEmpty(version) || version.Length > 256 || !Hex.IsValid(version))
                throw new TheseusException(Error.Invalid, "IfVersion needs a version that a read or write returned");
            return new Condition(1, Hex.Parse(version));
        }

        public static readonly Condition IfAbsent = new Condition(2);

        public static readonly Condition IfPresent = new Condition(3);

        /// <summary>For an add: its total must be at least min.</summary>
        public static Condition AtLeast(long min) => Between(min, long.MaxValue);

        /// <summary>For an add: its total must be at most max.</summary>
        public static Condition AtMost(long max) => Between(long.MinValue, max);

        /// <summary>For an add: its total must be from min to max.</summary>
        public static Condition Between(long min, long max)
        {
            if (min > max) throw Requests.Invalid($"no total is both at least {min} and at most {max}");
            return new Condition(0) { Totals = new Bounds { Lowest = min, Highest = max } };
        }

        internal bool FailsOn(State state) =>
            this == IfAbsent ? !state.IsAbsent : this == IfPresent ? state.IsAbsent : Match != null && (state.IsAbsent || !Match.SequenceEqual(Hex.Parse(state.Version)));

        /// <summary>For a follower: the object must have the version that the write before it made.</summary>
        internal static readonly Condition IfUnchanged = new Condition(1);
    }
}
