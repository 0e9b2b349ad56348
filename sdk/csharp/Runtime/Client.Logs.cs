using System;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Theseus.Internal;

namespace Theseus
{
    // The calls on logs, which need a space that was made with transactions.
    public sealed partial class Client
    {
        /// <summary>
        /// Adds an entry to a log, once, and returns its number. It needs a space that was made with transactions. Logs have names of their
        /// own: no call on an object sees or changes the log of that name. A client's appends to one log keep their order, whether or not
        /// they are awaited.
        /// </summary>
        public Task<long> AppendAsync(string log, byte[] value, CancellationToken cancel = default(CancellationToken))
        {
            var call = new Call<long> { Order = order, Steering = steering, Result = Appends.NumberOf, Cancel = cancel, Deadline = Time.Now + timeoutMs };
            try
            {
                call.Asked = Steps.Append(head, Step.Append(log, value));
                call.Name = call.Asked.Name;
                var task = call.Begin();
                loop.Post(join, call);
                return task;
            }
            catch (TheseusException e)
            {
                return Task.FromException<long>(e);
            }
        }

        /// <summary>Stores a string as UTF-8.</summary>
        public Task<long> AppendAsync(string log, string value, CancellationToken cancel = default(CancellationToken)) =>
            AppendAsync(log, value == null ? null : Encoding.UTF8.GetBytes(value), cancel);

        /// <summary>
        /// Calls back with each of a log's entries after a number, or its last so many, or else all that are kept, and then with new ones as they come.
        /// It skips none and repeats none. It waits for a log that doesn't exist or hasn't got that far. The watch's Ended fails with
        /// TrimmedException if the next entry has been trimmed, unless skipGaps is set, and with Error.LogGone if the log is deleted.
        /// </summary>
        public Watch Follow(string log, Action<LogEntry> received, long? after = null, long? last = null, bool skipGaps = false)
        {
            var request = Logs.Read(Op.Follow, Requests.Qualify(head, log), after, last);
            request.Log.SkipGaps = skipGaps;
            return Start(request.Name, received, stop => Logs.Follow(steering, loop, request, received, stop));
        }

        /// <summary>
        /// Returns up to limit of the entries that Follow would begin with, and at least one
        /// if there are any. It sees every append that has returned, and doesn't wait for those that haven't.
        /// </summary>
        public Task<LogPage> ReadLogAsync(string log, long? after = null, long? last = null, int limit = Rules.MaxLogPage, CancellationToken cancel = default(CancellationToken)) =>
            loop.Run(async () =>
            {
                if (limit < 1 || limit > Rules.MaxLogPage) throw Requests.Invalid($"limit is from 1 to {Rules.MaxLogPage}, not {limit}");
                var request = Logs.Read(Op.ReadLog, Requests.Qualify(head, log), after, last);
                request.Limit = (uint)limit;
                var page = (await PageRead.Run(loop, steering, request, timeoutMs, cancel)).Log ?? new WireLogPage(default(ProtoReader));
                return new LogPage(page.Entries, page.Last, page.Keep, page.Ttl);
            });

        /// <summary>
        /// Has a log keep only its newest so many entries, and each later entry only for ttl. Null is no limit, in place of
        /// what was set before. It makes the log if there is none.
        /// </summary>
        public Task RetainAsync(string log, long? keep = null, TimeSpan? ttl = null, CancellationToken cancel = default(CancellationToken)) =>
            CommitAsync(new[] { Step.Retain(log, keep, ttl) }, cancel);

        /// <summary>Drops a log's entries up to and including a number. Later entries keep their numbers.</summary>
        public Task TrimAsync(string log, long through, CancellationToken cancel = default(CancellationToken)) => CommitAsync(new[] { Step.Trim(log, through) }, cancel);

        /// <summary>Removes a log and its retention, if there is one. Its followers end with Error.LogGone, and the next append makes a new log, from number 1.</summary>
        public Task DeleteLogAsync(string log, CancellationToken cancel = default(CancellationToken)) => CommitAsync(new[] { Step.DeleteLog(log) }, cancel);
    }
}
