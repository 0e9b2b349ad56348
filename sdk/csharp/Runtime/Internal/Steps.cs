using System;
using System.Collections.Generic;
using System.Linq;

namespace Theseus.Internal
{
    /// <summary>Checks the steps of a transaction, and turns them into a request.</summary>
    static class Steps
    {
        public static Request Commit(string head, IEnumerable<Step> steps, int hidden) =>
            Checked(Op.Commit, ListOf(steps, "steps").Select((step, i) => Encode(head, step, i - hidden)).ToArray());

        public static Request Append(string head, Step step)
        {
            var request = Checked(Op.Commit, new[] { Encode(head, step) });
            request.Update.Verb = Verb.Append;
            return request;
        }

        public static Request Snapshot(string head, IEnumerable<string> names) =>
            Checked(Op.Snapshot, ListOf(names, "names").Distinct().Select(name => new WireStep { Name = Requests.CheckName(Requests.Qualify(head, name)) }).ToArray());

        public static List<T> ListOf<T>(IEnumerable<T> items, string what)
        {
            var list = items?.ToList() ?? new List<T>();
            if (list.Count > 0 && list.Count <= Rules.MaxTransactionSteps) return list;
            throw Requests.Invalid($"a transaction has 1 to {Rules.MaxTransactionSteps} steps on up to {Rules.MaxTransactionNames} names, not {list.Count} {what}");
        }

        public static string Quote(string name) => "\"" + name.Substring(0, Math.Min(name.Length, 80)) + "\"";

        static WireStep Encode(string head, Step step, int index)
        {
            try
            {
                return Encode(head, step);
            }
            catch (TheseusException e)
            {
                e.AtStep(index, step?.Name);
                throw;
            }
        }

        static WireStep Encode(string head, Step step)
        {
            if (step == null) throw Requests.Invalid("a step can't be null");
            if (step.Update.Verb == Verb.Check && step.Update.Condition == null) throw Requests.Invalid("a check needs a condition");
            if (step.Keep < 1) throw Requests.Invalid("a log must keep at least one entry, not " + step.Keep);
            if (step.Through < 0) throw Requests.Invalid("through is an entry's number or 0, not " + step.Through);
            var name = Requests.Qualify(head, step.Name);
            var alone = Requests.OnObject(step.Update.IsOnLog ? Logs.CheckName(name) : name, step.Update, step.Ttl, step.Value);
            return new WireStep { Name = name, Update = alone.Update, Value = alone.Value, Keep = step.Keep ?? 0, Through = step.Through };
        }

        /// <summary>A server would refuse these too, but it hangs up on a frame that is far too large.</summary>
        static Request Checked(Op op, WireStep[] steps)
        {
            var request = new Request(op, steps[0].Name) { Steps = steps };
            var names = request.Names.Select(Requests.Plain).ToList();
            var bytes = request.Size + names.Sum(name => Requests.SizeOf(name));
            if (names.Count > Rules.MaxTransactionNames || bytes > Rules.MaxTransactionBytes)
                throw Requests.Invalid($"a transaction has at most {Rules.MaxTransactionNames} names and {Rules.MaxTransactionBytes} bytes, not {names.Count} and {bytes}");
            return request;
        }
    }
}
