using System;
using System.Threading;
using System.Threading.Tasks;
using Theseus.Internal;

namespace Theseus
{
    /// <summary>
    /// The sole right to write an object, among those who use OwnAsync. Any thread may use it.
    ///
    /// A lock with a time to live chooses the owner, and compare-and-swap fences the former ones. The invariant
    /// is that an owner swaps only a version which it wrote itself, or saw before it last took or renewed the
    /// lock. A new owner changes the version before OwnAsync returns, so those all fail.
    /// </summary>
    public sealed class Ownership
    {
        /// <summary>Makes the name of an object's lock, whose value says who owns the object.</summary>
        public const string OwnerSuffix = "/owner";

        readonly Client client;
        readonly Loop loop;
        readonly string name;
        readonly TimeSpan ttl;
        readonly TaskCompletionSource<bool> lost = Time.Promise<bool>();

        // The rest is used only on the loop.
        readonly Bell wake = new Bell();
        string lockVersion, version;
        double renewed; // when the latest successful request for the lock was made
        byte[] next; // the latest put that hasn't been sent
        TaskCompletionSource<bool> nextDone;
        Task ended;

        internal Ownership(Client client, Loop loop, string name, TimeSpan ttl)
        {
            this.client = client;
            this.loop = loop;
            this.name = name;
            this.ttl = ttl;
        }

        /// <summary>What the object held when it was taken.</summary>
        public Entry Taken { get; private set; }

        /// <summary>Completes when the ownership ends, for whatever reason.</summary>
        public Task Lost => lost.Task;

        /// <summary>
        /// Writes the object. Of the puts that wait while one is under way, only the last is sent. Once another's OwnAsync
        /// has returned, no put of this owner is applied, whenever it was made. It then fails with NotOwnerException.
        /// </summary>
        public Task PutAsync(byte[] value)
        {
            var copy = Requests.CopyValue(value);
            return loop.Run(() =>
            {
                if (Lost.IsCompleted) throw new NotOwnerException();
                next = copy;
                wake.Ring();
                return (nextDone = nextDone ?? Time.Promise<bool>()).Task;
            });
        }

        /// <summary>Ends the ownership, after the puts that have been made, and lets another take the object at once.</summary>
        public Task ReleaseAsync() => loop.Run(async () =>
        {
            lost.TrySetResult(true);
            wake.Ring();
            await ended;
            return true;
        });

        internal async Task<Ownership> Take(string label, CancellationToken life, CancellationToken cancel)
        {
            var current = await client.GetAsync(name, cancel);
            version = current?.Version;
            renewed = Time.Now;
            lockVersion = await client.PutAsync(name + OwnerSuffix, label, Condition.IfAbsent, ttl, false, cancel);
            try
            {
                Taken = await Swap(current?.Value ?? new byte[0], true);
            }
            catch (Exception e)
            {
                Unlock().Detach(); // or else it expires
                throw new TheseusException(Error.Unavailable, "the object could not be taken: " + e.Message);
            }
            (ended = Keep(life)).Detach();
            return this;
        }

        /// <summary>A request may take as long as the lock is certain to last.</summary>
        Deadline Limit() => new Deadline(renewed + ttl.TotalMilliseconds - Time.Now, CancellationToken.None);

        /// <summary>Makes the owner's requests, one at a time.</summary>
        async Task Keep(CancellationToken life)
        {
            var every = ttl.TotalMilliseconds / Rules.RenewalsPerTtl;
            while (!Lost.IsCompleted && !life.IsCancellationRequested)
            {
                var due = renewed + every - Time.Now;
                if (due > 0) await (next != null ? Write() : wake.Wait(due, life));
                else if (!await Renew()) await Time.Sleep(Time.Jitter(every / 4), life);
            }
            lost.TrySetResult(true);
            await Write();
            await Unlock();
        }

        async Task Write()
        {
            var value = next;
            var done = nextDone;
            next = null;
            nextDone = null;
            try
            {
                if (done == null) return;
                if (lockVersion == null) throw new NotOwnerException();
                await Swap(value, false);
                done.SetResult(true);
            }
            catch (Exception e)
            {
                done.SetException(e as TheseusException ?? new TheseusException(Error.Unavailable, "no answer came while the lock lasted"));
            }
        }

        /// <summary>
        /// Writes value, or with keepValue whatever the object holds. A swap can fail on a former owner's
        /// last write, or on an unknown one of this owner's, so the lock decides.
        /// </summary>
        async Task<Entry> Swap(byte[] value, bool keepValue)
        {
            for (;;)
            {
                Entry current;
                try
                {
                    var condition = string.IsNullOrEmpty(version) ? Condition.IfAbsent : Condition.IfVersion(version);
                    using (var limit = Limit()) return new Entry(value, version = await client.PutAsync(name, value, condition, null, true, limit.Token));
                }
                catch (ConditionFailedException e)
                {
                    current = e.Current;
                }
                if (!await Renew()) throw lockVersion == null ? new NotOwnerException() : new TheseusException(Error.Unavailable, "the lock could not be renewed");
                version = current?.Version;
                if (keepValue) value = current?.Value ?? new byte[0];
            }
        }

        /// <summary>Ends the ownership if the lock has gone, or may have.</summary>
        async Task<bool> Renew()
        {
            var began = Time.Now;
            try
            {
                using (var limit = Limit()) lockVersion = await client.ExpireAsync(name + OwnerSuffix, ttl, Condition.IfVersion(lockVersion), limit.Token);
                renewed = began;
                return true;
            }
            catch (Exception e)
            {
                if (!(e is ConditionFailedException) && Time.Now < renewed + ttl.TotalMilliseconds) return false;
                lockVersion = null;
                lost.TrySetResult(true);
                return false;
            }
        }

        async Task Unlock()
        {
            try
            {
                if (lockVersion != null) await client.DeleteAsync(name + OwnerSuffix, Condition.IfVersion(lockVersion));
            }
            catch (ConditionFailedException)
            {
                // It had expired.
            }
        }
    }
}
