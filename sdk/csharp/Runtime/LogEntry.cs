using System;
using System.Collections.Generic;
using System.Text;

namespace Theseus
{
    /// <summary>One entry of a log. The servers set all of it but its value.</summary>
    public sealed class LogEntry
    {
        internal LogEntry(long number, byte[] value, string writer, DateTime time)
        {
            Number = number;
            Value = value;
            Writer = writer;
            Time = time;
        }

        /// <summary>A log's first entry has 1.</summary>
        public long Number { get; }

        public byte[] Value { get; }

        /// <summary>The subject of the token that appended it; empty in a cluster without credentials.</summary>
        public string Writer { get; }

        /// <summary>When it was appended, in UTC, by the cluster's clock.</summary>
        public DateTime Time { get; }

        /// <summary>The value, read as UTF-8.</summary>
        public string Text => Encoding.UTF8.GetString(Value);
    }

    /// <summary>A run of entries with no gap, and how much their log keeps.</summary>
    public sealed class LogPage
    {
        internal LogPage(IReadOnlyList<LogEntry> entries, long last, long? keep, TimeSpan? ttl)
        {
            Entries = entries;
            Last = last;
            Keep = keep;
            Ttl = ttl;
        }

        public IReadOnlyList<LogEntry> Entries { get; }

        /// <summary>The number of the log's newest entry, or 0 if it has had none.</summary>
        public long Last { get; }

        /// <summary>As Client.RetainAsync has set it; null for no limit.</summary>
        public long? Keep { get; }

        /// <summary>Likewise.</summary>
        public TimeSpan? Ttl { get; }
    }
}
