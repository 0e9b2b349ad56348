using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Theseus.Internal;

namespace Theseus
{
    // The calls that need a space which was made with transactions.
    public sealed partial class Client
    {
        /// <summary>
        /// Applies all the steps at one moment, or none of them. It needs a space that was made with transactions. The names must all
        /// have the same {tag}. There may be up to 128, with 256 KB of names and values. If a step fails, this throws what that
        /// step would by itself, such as ConditionFailedException, and the exception's Step says which it was.
        /// </summary>
        public Task<Committed> CommitAsync(IEnumerable<Step> steps, CancellationToken cancel = default(CancellationToken)) => Commit(steps, 0, cancel);

        public Task<Committed> CommitAsync(params Step[] steps) => CommitAsync(steps, CancellationToken.None);

        /// <summary>
        /// Returns the objects as they all were at one moment, with null for each that is absent. The
        /// names are as for CommitAsync, and their values may take up to MaxValue bytes together.
        /// </summary>
        public Task<IReadOnlyDictionary<string, Entry>> SnapshotAsync(IEnumerable<string> names, CancellationToken cancel = default(CancellationToken)) =>
            InOrder<IReadOnlyDictionary<string, Entry>>(() => Steps.Snapshot(head, names), 0,
                done => done.Shown.ToDictionary(found => Requests.Plain(found.Key), found => found.Value.ToEntry()), cancel);

        public Task<IReadOnlyDictionary<string, Entry>> SnapshotAsync(params string[] names) => SnapshotAsync(names, CancellationToken.None);

        /// <summary>
        /// Is UpdateAsync for several objects. It takes a snapshot of the names, and commits the steps that change returns, on condition
        /// that those objects are still as they were. If one isn't, it backs off and starts again, for as long as UpdateAsync would. If change throws,
        /// nothing is written. Nor is it if change returns null or no steps, and the result is then null. change runs in the caller's context.
        /// </summary>
        public async Task<Committed> TransactAsync(IEnumerable<string> names, Func<IReadOnlyDictionary<string, Entry>, IEnumerable<Step>> change, CancellationToken cancel = default(CancellationToken))
        {
            if (change == null) throw Requests.Invalid("a transaction needs a function that returns its steps");
            names = Steps.ListOf(names, "names");
            using (var deadline = new Deadline(updateTimeoutMs, cancel))
            {
                try
                {
                    return await Transact(names, change, deadline.Token);
                }
                catch (OperationCanceledException) when (deadline.Over)
                {
                    throw deadline.GaveUp("the transaction had not been committed in time");
                }
            }
        }

        async Task<Committed> Transact(IEnumerable<string> names, Func<IReadOnlyDictionary<string, Entry>, IEnumerable<Step>> change, CancellationToken cancel)
        {
            for (var losses = 0; ; losses++)
            {
                var current = await SnapshotAsync(names, cancel);
                var checks = current.Select(e => Step.Check(e.Key, e.Value == null ? Condition.IfAbsent : Condition.IfVersion(e.Value.Version))).ToList();
                var steps = change(current)?.ToList();
                if (steps == null || steps.Count == 0) return null;
                var began = Time.Now;
                try
                {
                    return await Commit(checks.Concat(steps), checks.Count, cancel);
                }
                catch (ConditionFailedException lost) when (lost.Step < 0)
                {
                    if (losses == 0) continue; // one rival is no crowd
                }
                await Time.Sleep(Time.Jitter(Time.Backoff(Time.Now - began, losses, Rules.MaxUpdatePauseMs)), cancel);
            }
        }

        Task<Committed> Commit(IEnumerable<Step> steps, int hidden, CancellationToken cancel) =>
            InOrder(() => Steps.Commit(head, steps, hidden), hidden, done => new Committed(done.Version, done.Receipt.Totals.ToArray()), cancel);

        /// <summary>So many of the first steps are hidden: they are not the application's own, and have negative indexes.</summary>
        Task<T> InOrder<T>(Func<Request> request, int hidden, Func<Transaction, T> result, CancellationToken cancel)
        {
            var call = new Call<T> { Cancel = cancel };
            try
            {
                var transaction = new Transaction(loop, order, sightings, request(), hidden, call) { Steering = steering, Cancel = cancel, Deadline = Time.Now + timeoutMs };
                call.Result = _ => result(transaction);
                var task = call.Begin();
                loop.Post(_ => transaction.Join(), null);
                return task;
            }
            catch (TheseusException e)
            {
                return Task.FromException<T>(e);
            }
        }
    }
}
