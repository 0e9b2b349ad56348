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
        public Task<Committed> CommitAsync(IEnumerable<Step> steps, CancellationToken cancel = default(CancellationToken)) => Commit(steps, 0, null, cancel);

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
        /// that those objects are still as they were. If one isn't, it starts again, until it is cancelled. One that keeps losing gets a turn, and this client's
        /// own on the same names run one after another. If the client is watching their place, the first try may start from what that watch has shown. If change throws,
        /// nothing is written. Nor is it if change returns null or no steps, and the result is then null. change runs in the caller's context.
        /// </summary>
        public async Task<Committed> TransactAsync(IEnumerable<string> names, Func<IReadOnlyDictionary<string, Entry>, IEnumerable<Step>> change, CancellationToken cancel = default(CancellationToken))
        {
            if (change == null) throw Requests.Invalid("a transaction needs a function that returns its steps");
            names = Steps.ListOf(names, "names");
            var qualified = names.Select(name => Requests.Qualify(head, name)).Distinct().ToList();
            return await rivals.Run(qualified, giveWay => Transact(names, sightings.Watched(qualified), change, giveWay, cancel), cancel);
        }

        async Task<Committed> Transact(IEnumerable<string> names, IReadOnlyDictionary<string, Entry> watched, Func<IReadOnlyDictionary<string, Entry>, IEnumerable<Step>> change, Action giveWay, CancellationToken cancel)
        {
            Claim claim = null;
            for (var losses = 0; ; watched = null)
            {
                var current = watched ?? await SnapshotAsync(names, cancel);
                var checks = current.Select(e => Step.Check(e.Key, e.Value == null ? Condition.IfAbsent : Condition.IfVersion(e.Value.Version))).ToList();
                var began = Time.Now;
                List<Step> steps = null;
                try
                {
                    using (new Timer(_ => giveWay(), null, (int)Rules.SlowChangeMs, System.Threading.Timeout.Infinite)) steps = change(current)?.ToList();
                }
                catch (Exception)
                {
                    if (watched == null) throw;
                }
                if (steps == null || steps.Count == 0)
                {
                    if (watched != null) continue;
                    return null;
                }
                bool claimed;
                try
                {
                    return await Commit(checks.Concat(steps), checks.Count, claim, cancel);
                }
                catch (ConditionFailedException lost)
                {
                    if (lost.Step >= 0) throw;
                    claimed = lost.Claimed;
                }
                var took = Time.Now - began;
                if (losses >= Rules.ClaimAfter && !claimed) await Time.Sleep(Time.Jitter(Time.Backoff(took, losses - Rules.ClaimAfter + 1, Rules.MaxUpdatePauseMs)), cancel);
                if (++losses >= Rules.ClaimAfter)
                    claim = new Claim { Id = claim?.Id ?? 1 + (uint)Time.Jitter(int.MaxValue), Losses = (uint)losses, Ms = (uint)Math.Min(1 + Rules.ClaimTrips * took, int.MaxValue) };
            }
        }

        /// <summary>
        /// Returns a place's objects as they all were at one moment, however many there are. It needs a space that was made with
        /// transactions. place is any name with the place's {tag}, and only names that start with prefix are read. The time limit
        /// applies to each page. It is in no order with this client's calls that are under way.
        /// </summary>
        public Task<IReadOnlyDictionary<string, Entry>> SnapshotPlaceAsync(string place, string prefix = "", CancellationToken cancel = default(CancellationToken)) =>
            loop.Run(() =>
            {
                var start = string.IsNullOrEmpty(prefix) ? head : Requests.CheckName(Requests.Qualify(head, prefix));
                return new PlaceSnapshot(Requests.CheckName(Requests.Qualify(head, place)), start, request => PageRead.Run(loop, steering, request, timeoutMs, cancel)).Read();
            });

        Task<Committed> Commit(IEnumerable<Step> steps, int hidden, Claim claim, CancellationToken cancel) => InOrder(() =>
        {
            var request = Steps.Commit(head, steps, hidden);
            request.Claim = claim;
            return request;
        }, hidden, done => new Committed(done.Version, done.Receipt.Totals.ToArray()), cancel);

        /// <summary>So many of the first steps are hidden: they are not the application's own, and have negative indexes.</summary>
        Task<T> InOrder<T>(Func<Request> request, int hidden, Func<Transaction, T> result, CancellationToken cancel)
        {
            var call = new Call<T> { Cancel = cancel };
            try
            {
                var transaction = new Transaction(loop, order, sightings, request(), hidden, call) { Steering = steering, Cancel = cancel, Deadline = Time.Now + timeoutMs };
                call.Result = _ => result(transaction);
                loop.Post(_ => transaction.Join(), null);
            }
            catch (TheseusException e)
            {
                call.Done.SetException(e);
            }
            return call.Done.Task;
        }
    }
}
