using System;
using Theseus.Internal;

namespace Theseus
{
    /// <summary>Why a call failed. Only after Unknown can it have changed anything.</summary>
    public enum Error
    {
        /// <summary>Not applied, and never will be. It is safe to try again.</summary>
        Unavailable,
        /// <summary>A write may have been applied, or may yet be. Read the object before repeating it.</summary>
        Unknown,
        /// <summary>Not applied, and retrying won't help: fix the request.</summary>
        Invalid,
        /// <summary>The token is missing, forged or expired.</summary>
        Unauthenticated,
        /// <summary>The token doesn't grant this.</summary>
        Denied,
        /// <summary>A server has no room for the write. Reads and deletes still work.</summary>
        Full,
        /// <summary>The exception is a ConditionFailedException.</summary>
        ConditionFailed,
        /// <summary>An add found a value that is not a decimal 64-bit integer.</summary>
        NotANumber,
        /// <summary>An add's total would not fit in 64 bits.</summary>
        Overflow,
        /// <summary>The cluster has no space of the name that was given to Space.</summary>
        NoSuchSpace,
        /// <summary>The exception is a TrimmedException.</summary>
        Trimmed,
        /// <summary>The log was deleted while it was followed, or a recovery or a restore may have taken entries from its end.</summary>
        LogGone,
    }

    public class TheseusException : Exception
    {
        public TheseusException(Error error, string message) : base(message)
        {
            Error = error;
        }

        public Error Error { get; }

        /// <summary>The index of the step that a transaction failed at, from 0; null unless it was one step's fault.</summary>
        public int? Step { get; private set; }

        /// <summary>The name in that step.</summary>
        public string StepName { get; private set; }

        public override string Message => Step == null ? base.Message : $"step {Step}, on {Steps.Quote(StepName)}: {base.Message}";

        internal TheseusException AtStep(int step, string name)
        {
            Step = step;
            StepName = name ?? "";
            return this;
        }

        /// <summary>Whether trying the same again can't help.</summary>
        internal bool IsFinal => Error != Error.Unavailable && Error != Error.Unknown;
    }

    public class ConditionFailedException : TheseusException
    {
        internal ConditionFailedException(Entry current, string why = null) : base(Error.ConditionFailed,
            "condition failed: " + (why ?? (current == null ? "there is no such object" : "the object has version " + current.Version)))
        {
            Current = current;
        }

        /// <summary>What a read would have returned instead: null if there is no such object.</summary>
        public Entry Current { get; }
    }

    /// <summary>A log's next entry has been trimmed, or has expired.</summary>
    public sealed class TrimmedException : TheseusException
    {
        internal TrimmedException(long next) : base(Error.Trimmed, $"trimmed: the log goes on at entry {next}, and those before it are gone")
        {
            Next = next;
        }

        /// <summary>The number at which the log goes on. To accept gaps, follow with skipGaps.</summary>
        public long Next { get; }
    }

    /// <summary>A write was not applied, because the Ownership that it was made through has ended.</summary>
    public sealed class NotOwnerException : ConditionFailedException
    {
        internal NotOwnerException() : base(null, "the ownership has ended") { }
    }
}
