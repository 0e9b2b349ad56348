using System;
using System.Collections.Generic;
using System.Text;
using Theseus.Internal;

namespace Theseus
{
    /// <summary>One part of a transaction. Steps are applied in order, and each sees what those before it did. They are checked, and their bytes copied, as they are committed.</summary>
    public sealed class Step
    {
        internal readonly string Name;
        internal readonly Update Update;
        internal readonly TimeSpan? Ttl;
        internal readonly byte[] Value;
        internal long? Keep;
        internal long Through;

        Step(string name, Update update, TimeSpan? ttl = null, byte[] value = null)
        {
            Name = name;
            Update = update;
            Ttl = ttl;
            Value = value;
        }

        /// <summary>Changes nothing, and fails unless the condition holds.</summary>
        public static Step Check(string name, Condition condition) => new Step(name, new Update { Verb = Verb.Check, Condition = condition });

        /// <summary>Does what Client.PutAsync does.</summary>
        public static Step Put(string name, byte[] value, Condition condition = null, TimeSpan? ttl = null, bool keepTtl = false) =>
            new Step(name, new Update { Verb = Verb.Put, Condition = condition, KeepTtl = keepTtl }, ttl, value);

        /// <summary>Stores a string as UTF-8.</summary>
        public static Step Put(string name, string value, Condition condition = null, TimeSpan? ttl = null, bool keepTtl = false) =>
            Put(name, value == null ? null : Encoding.UTF8.GetBytes(value), condition, ttl, keepTtl);

        /// <summary>Does what Client.DeleteAsync does.</summary>
        public static Step Delete(string name, Condition condition = null) => new Step(name, new Update { Verb = Verb.Delete, Condition = condition });

        /// <summary>Does what Client.AddAsync does.</summary>
        public static Step Add(string name, long delta, Condition condition = null, TimeSpan? ttl = null) =>
            new Step(name, new Update { Verb = Verb.Add, Condition = condition, Delta = delta }, ttl);

        /// <summary>Does what Client.AppendAsync does. The entry's number is one of the Totals.</summary>
        public static Step Append(string log, byte[] value) => new Step(log, new Update { Verb = Verb.Append }, null, value);

        /// <summary>Stores a string as UTF-8.</summary>
        public static Step Append(string log, string value) => Append(log, value == null ? null : Encoding.UTF8.GetBytes(value));

        /// <summary>Does what Client.RetainAsync does.</summary>
        public static Step Retain(string log, long? keep = null, TimeSpan? ttl = null) => new Step(log, new Update { Verb = Verb.Retain }, ttl) { Keep = keep };

        /// <summary>Does what Client.TrimAsync does.</summary>
        public static Step Trim(string log, long through) => new Step(log, new Update { Verb = Verb.Trim }) { Through = through };

        /// <summary>Does what Client.DeleteLogAsync does.</summary>
        public static Step DeleteLog(string log) => new Step(log, new Update { Verb = Verb.DeleteLog });
    }

    /// <summary>The result of a transaction.</summary>
    public sealed class Committed
    {
        internal Committed(string version, IReadOnlyList<long> totals)
        {
            Version = version;
            Totals = totals;
        }

        /// <summary>Of every object that it wrote.</summary>
        public string Version { get; }

        /// <summary>The totals of its adds and the numbers of its appends, in order.</summary>
        public IReadOnlyList<long> Totals { get; }
    }
}
