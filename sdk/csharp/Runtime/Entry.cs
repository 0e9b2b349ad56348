using System;
using System.Text;

namespace Theseus
{
    /// <summary>An object as it was read.</summary>
    public sealed class Entry
    {
        internal Entry(byte[] value, string version, double expires = 0)
        {
            Value = value;
            Version = version;
            if (expires > 0) Expires = new DateTime((long)(expires * TimeSpan.TicksPerMillisecond), DateTimeKind.Utc);
        }

        Entry(byte[] value, string version, DateTime? expires) : this(value, version)
        {
            Expires = expires;
        }

        internal Entry With(byte[] value, string version) => new Entry(value, version, Expires);

        public byte[] Value { get; }

        /// <summary>Identifies one write. Of two versions of an object, the newer is higher by string.CompareOrdinal.</summary>
        public string Version { get; }

        /// <summary>About when the servers will delete the object, in UTC. It is null if the object doesn't expire, and in a watch.</summary>
        public DateTime? Expires { get; }

        /// <summary>The value, read as UTF-8.</summary>
        public string Text => Encoding.UTF8.GetString(Value);
    }
}
