using System.Collections.Generic;
using System.Text;

namespace Theseus
{
    /// <summary>One entry of a log.</summary>
    public sealed class LogEntry
    {
        internal LogEntry(long number, byte[] value)
        {
            Number = number;
            Value = value;
        }

        /// <summary>A log's first entry has 1.</summary>
        public long Number { get; }

        public byte[] Value { get; }

        /// <summary>The value, read as UTF-8.</summary>
        public string Text => Encoding.UTF8.GetString(Value);
    }

    /// <summary>A run of entries with no gap.</summary>
    public sealed class LogPage
    {
        internal LogPage(IReadOnlyList<LogEntry> entries, long last)
        {
            Entries = entries;
            Last = last;
        }

        public IReadOnlyList<LogEntry> Entries { get; }

        /// <summary>The number of the log's newest entry, or 0 if there is no such log.</summary>
        public long Last { get; }
    }
}
