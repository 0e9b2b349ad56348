using System;
using System.Collections.Generic;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>Is Merge for appends. Those that wait for a log's turn are sent as one transaction.</summary>
    static class Appends
    {
        public static int Mergeable(List<Call> waiting)
        {
            var count = 0;
            for (var bytes = Requests.SizeOf(waiting[0].Name); count < Math.Min(waiting.Count, Rules.MaxTransactionSteps); count++)
                if (!waiting[count].Asked.IsAppend || waiting[count].Alone || (bytes += waiting[count].Asked.Size) > Rules.MaxTransactionBytes) break;
            return Math.Max(count, 1);
        }

        public static Request RequestFor(IEnumerable<Call> group, Request last) =>
            new Request(Op.Commit, last.Name) { Update = last.Update, Steps = group.Select(call => call.Asked.Steps[0]).ToArray() };

        /// <summary>Gives the state that the answer to some appends has left, or else returns an error.</summary>
        public static Exception Read(Request sent, Response response, out State state)
        {
            var whole = response.Receipt?.Totals.Count == sent.Steps.Length;
            state = whole ? StateOf(response.Receipt.Totals.Last()) : default(State);
            return whole ? null : new TheseusException(Error.Unknown, "the answer lacks the entries' numbers");
        }

        public static void ShareOut(List<Call> group, State final, Order order)
        {
            for (var i = 0; i < group.Count; i++) order.Answer(group[i], StateOf(NumberOf(final) - (group.Count - 1 - i)), null);
        }

        public static long NumberOf(State state) => BitConverter.ToInt64(state.Value, 0);

        /// <summary>It has no version, since it says nothing of the object of that name.</summary>
        static State StateOf(long number) => new State { Value = BitConverter.GetBytes(number) };
    }
}
