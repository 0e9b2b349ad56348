using System;
using System.Collections.Generic;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Theseus.Internal;

namespace Theseus
{
    /// <summary>
    /// A link to a cluster. It holds one connection, to a server of its own region, and moves by itself as
    /// servers come and go. It finishes the calls under way through the next server, and each write takes
    /// effect once. Its calls on one object take effect in the order in which they were made, whether or not
    /// they are awaited. Any thread may use it.
    ///
    /// A call fails with TheseusException. If it is cancelled it throws OperationCanceledException, and has
    /// changed nothing; but a cancelled write that had been sent fails with Error.Unknown.
    /// </summary>
    public sealed partial class Client : IDisposable
    {
        public const int MaxName = Rules.MaxName;
        public const int MaxValue = Rules.MaxValue;

        readonly Loop loop;
        readonly Steering steering;
        readonly Order order;
        readonly PlaceReads placeReads;
        readonly Action<object> join;
        readonly Updates updates = new Updates();
        readonly double timeoutMs, updateTimeoutMs;
        readonly Sightings sightings;
        // Starts the names of this client's space. Space copies the other fields, so they must all be readonly.
        string head = "";

        Client(string target, Options options)
        {
            if (options.Timeout <= TimeSpan.Zero || options.Timeout.TotalMilliseconds > int.MaxValue)
                throw Requests.Invalid("Timeout must be above zero and under 24 days, not " + options.Timeout);
            loop = new Loop(options);
            steering = new Steering(target, options, loop, Touch);
            sightings = new Sightings(loop);
            order = new Order(loop, sightings);
            placeReads = new PlaceReads(steering, sightings);
            join = call => order.Join((Call)call);
            timeoutMs = options.Timeout.TotalMilliseconds;
            updateTimeoutMs = options.ChosenTimeout?.TotalMilliseconds ?? Rules.DefaultUpdateTimeoutMs;
        }

        /// <summary>Connects to a cluster, and keeps trying until the time is up.</summary>
        /// <param name="target">
        /// The cluster's stable name, which is looked up again whenever all known servers are gone: "host:port,host:port"
        /// with servers' --listen addresses or DNS names for them, or "file:PATH" for a file of those. The default port is 7400.
        /// </param>
        public static Task<Client> ConnectAsync(string target, Options options = null, CancellationToken cancel = default(CancellationToken))
        {
            options = (options ?? new Options()).Copy();
            options.Callbacks = options.Callbacks ?? SynchronizationContext.Current;
            var client = new Client(target, options);
            return client.loop.Run(async () =>
            {
                using (var deadline = new Deadline(options.Timeout.TotalMilliseconds, cancel))
                    await client.steering.Start(deadline);
                return client;
            });
        }

        /// <summary>
        /// Returns a client whose calls are on the names of that space, and "" is the default one. It asks nothing of the
        /// cluster: if there is no such space, its calls fail with Error.NoSuchSpace. The two are one client.
        /// They share the connection, the limits and the order of calls, and Dispose ends both.
        /// </summary>
        public Client Space(string name)
        {
            var other = (Client)MemberwiseClone();
            other.head = Requests.HeadOf(name);
            return other;
        }

        /// <summary>
        /// Asks Options.Token now, as after the login service has changed the player's rights. Every call that is made after
        /// this has ended uses the new token, or a later one. Watches carry on, if that still covers them.
        /// The subject must stay the same. If a server refuses the token, the connection keeps the one before.
        /// </summary>
        public Task RefreshTokenAsync(CancellationToken cancel = default(CancellationToken)) => loop.Run(async () =>
        {
            using (var deadline = new Deadline(timeoutMs, cancel)) await steering.Tokens.Refresh(deadline, cancel);
            return true;
        });

        /// <summary>The server in use; null between connections.</summary>
        public Server Server => steering.Server;

        /// <summary>
        /// Whether the client has a server. One that has gone silent is noticed only while a call or a watch is
        /// under way. A server that has no quorum still counts. See also Options.OnConnectionChange.
        /// </summary>
        public bool Connected => steering.Connected;

        /// <summary>Returns the value of the last write to be acknowledged before the call, or a newer one; null if there is no such object.</summary>
        public Task<Entry> GetAsync(string name, CancellationToken cancel = default(CancellationToken)) =>
            Call(name, default(Update), null, null, state => state.ToEntry(), cancel);

        /// <summary>
        /// Sets an object's value, and returns its version once it, or a later write, is on the disks of a majority.
        /// The bytes are copied at once. No read that starts after ttl finds the object. A put without ttl removes
        /// the object's expiry, unless keepTtl is set.
        /// </summary>
        public Task<string> PutAsync(string name, byte[] value, Condition condition = null, TimeSpan? ttl = null, bool keepTtl = false, CancellationToken cancel = default(CancellationToken)) =>
            Call(name, new Update { Verb = Verb.Put, Condition = condition, KeepTtl = keepTtl }, ttl, value, state => state.Version, cancel);

        /// <summary>Stores a string as UTF-8.</summary>
        public Task<string> PutAsync(string name, string value, Condition condition = null, TimeSpan? ttl = null, bool keepTtl = false, CancellationToken cancel = default(CancellationToken)) =>
            PutAsync(name, value == null ? null : Encoding.UTF8.GetBytes(value), condition, ttl, keepTtl, cancel);

        /// <summary>Removes an object. It is no error if there is none, unless a condition requires one.</summary>
        public Task DeleteAsync(string name, Condition condition = null, CancellationToken cancel = default(CancellationToken)) =>
            Call(name, new Update { Verb = Verb.Delete, Condition = condition }, null, null, state => true, cancel);

        /// <summary>
        /// Adds to a counter atomically, and returns the new total. A counter holds a decimal 64-bit
        /// integer, and an absent one counts as 0. It keeps its expiry, unless ttl is given.
        /// Condition.AtLeast, AtMost or Between bounds the total.
        /// </summary>
        public Task<long> AddAsync(string name, long delta, Condition condition = null, TimeSpan? ttl = null, CancellationToken cancel = default(CancellationToken)) =>
            Call(name, new Update { Verb = Verb.Add, Condition = condition, Delta = delta }, ttl, null, state =>
            {
                long total;
                if (!Merge.TryTotal(state, out total)) throw new TheseusException(Error.Unknown, "the server answered an add without a total");
                return total;
            }, cancel);

        /// <summary>
        /// Gives an object a new time to live, or with null removes it, and returns its new version. With IfVersion,
        /// it renews a lock only for its holder. It throws ConditionFailedException if there is no such object.
        /// </summary>
        public Task<string> ExpireAsync(string name, TimeSpan? ttl, Condition condition = null, CancellationToken cancel = default(CancellationToken)) =>
            Call(name, new Update { Verb = Verb.Expire, Condition = condition }, ttl, null, state => state.Version, cancel);

        /// <summary>
        /// Changes an object atomically, and returns what it wrote. It reads the object, calls change, and writes the
        /// result on condition that the object is still as it was. If another write came first, it backs off and calls
        /// change again, until its time is up: see Options.Timeout. If change returns null, nothing is written, and the current entry is
        /// returned. change runs in the caller's context. The object keeps its expiry, unless ttl is given.
        /// The updates of one object from one context call their functions one at a time, and share a write.
        /// </summary>
        public async Task<Entry> UpdateAsync(string name, Func<Entry, byte[]> change, TimeSpan? ttl = null, CancellationToken cancel = default(CancellationToken))
        {
            if (change == null) throw Requests.Invalid("an update needs a function that returns the new value");
            var qualified = Requests.Qualify(head, name);
            Requests.OnObject(qualified, new Update { Verb = Verb.Put }, ttl, Array.Empty<byte>()); // which checks them
            using (var deadline = new Deadline(updateTimeoutMs, cancel))
                return await updates.Run(qualified, new Updater(this, name, change, ttl, deadline));
        }

        /// <summary>
        /// Takes an object, and keeps it until ReleaseAsync, or until it can't renew its lock within ttl. An absent object is
        /// created empty. If another has it, this throws ConditionFailedException, whose Current has that owner's label.
        /// The object outlasts its owners. If it is deleted or expires, the next put ends the ownership. After Error.Unknown
        /// the caller owns nothing, but the object may have been created, and may stay locked for ttl.
        /// </summary>
        public Task<Ownership> OwnAsync(string name, string label, TimeSpan ttl, CancellationToken cancel = default(CancellationToken)) =>
            loop.Run(() => new Ownership(this, loop, name, label, ttl, timeoutMs).Take(steering.Life, cancel));

        /// <summary>
        /// Calls back with the object's current value and then with newer ones, with null while it doesn't exist. It may
        /// skip values, but always gives the last in the end, and never one older than this client has seen by any call.
        /// maxRate is the most events a second, up to 1,000.
        /// </summary>
        public Watch Watch(string name, Action<Entry> changed, int maxRate = 30)
        {
            if (maxRate < 1 || maxRate > 1000) throw Requests.Invalid("maxRate is from 1 to 1000, not " + maxRate);
            name = Requests.Qualify(head, name);
            var request = new Request(Op.Watch, Requests.CheckName(name)) { Limit = (uint)maxRate };
            return Start(name, changed, stop => ObjectWatch.Run(new Feed(steering, request), loop, sightings, name, changed, stop));
        }

        /// <summary>
        /// Returns every object whose name starts with prefix, in about one round trip to a quorum. The prefix must
        /// include a whole {tag}, as "{plaza}/" does. Each value, and the absence of each other name, is what a get
        /// during the call could have returned; together they are a snapshot only in a space with transactions.
        /// Expiry times are left out.
        /// </summary>
        public Task<IReadOnlyDictionary<string, Entry>> GetPlaceAsync(string prefix, CancellationToken cancel = default(CancellationToken))
        {
            var call = new Call<IReadOnlyDictionary<string, Entry>> { Cancel = cancel, Deadline = Time.Now + timeoutMs };
            try
            {
                Requests.WatchPlace(prefix = Requests.Qualify(head, prefix)); // which checks it
                var task = call.Begin();
                loop.Run(async () =>
                {
                    using (var deadline = new Deadline(timeoutMs, cancel)) await placeReads.Get(prefix, call, deadline);
                    return true;
                });
                return task;
            }
            catch (TheseusException e)
            {
                return Task.FromException<IReadOnlyDictionary<string, Entry>>(e);
            }
        }

        /// <summary>
        /// Calls back with what GetPlaceAsync would return, and then with the objects that have been created or changed,
        /// with null for those deleted. Each object's states only go forward. Some may be skipped, but the last always comes,
        /// and none is older than what this client has seen by any call. Each object changes at most about maxRate times a second.
        /// </summary>
        public Watch WatchPlace(string prefix, Action<IReadOnlyDictionary<string, Entry>> changed, int maxRate = 60)
        {
            if (maxRate < 1 || maxRate > 120) throw Requests.Invalid("maxRate is from 1 to 120, not " + maxRate);
            Requests.WatchPlace(prefix = Requests.Qualify(head, prefix)); // which checks it
            return Start(prefix, changed, async stop =>
            {
                using (var place = new PlaceWatch(steering, sightings, Reader.PlaceWatch, prefix, maxRate))
                {
                    Action deliver = () =>
                    {
                        var changes = place.Take();
                        if (changes != null) changed(changes);
                    };
                    while (await place.Wait(stop)) await loop.CallBack(deliver, stop);
                }
            });
        }

        /// <summary>Ends every call and watch. A write that had been sent fails with Error.Unknown. It waits for the client's threads to end, for a second at most.</summary>
        public void Dispose()
        {
            steering.Stop();
            loop.AwaitThreads(1000);
        }

        internal Task PutAsOwner(Ownership owner, string name, byte[] value) =>
            Call(name, new Update { Verb = Verb.Put, KeepTtl = true }, null, value, state => true, CancellationToken.None, owner);

        /// <summary>Makes a write of a qualified name that can't apply, since servers give no version of that length.</summary>
        Task<bool> Touch(string name)
        {
            var call = new Call<bool> { Order = order, Steering = steering, Result = state => true, Deadline = Time.Now + timeoutMs, Name = name, Began = sightings.Now() };
            call.Asked = Requests.OnObject(name, new Update { Verb = Verb.Delete, Condition = Condition.IfVersion("00") }, null, null);
            loop.Post(join, call);
            return call.Done.Task;
        }

        /// <summary>An update without a verb is a get.</summary>
        Task<T> Call<T>(string name, Update update, TimeSpan? ttl, byte[] value, Func<State, T> result, CancellationToken cancel, Ownership owner = null)
        {
            var call = new Call<T> { Order = order, Steering = steering, Result = result, Cancel = cancel, Deadline = Time.Now + timeoutMs };
            try
            {
                call.Asked = Requests.OnObject(call.Name = Requests.Qualify(head, name), update, ttl, value);
                call.Asked.Owner = owner;
                call.Began = sightings.Now();
                var task = call.Begin();
                loop.Post(join, call);
                return task;
            }
            catch (TheseusException e)
            {
                return Task.FromException<T>(e);
            }
        }

        Watch Start(string name, object callback, Func<CancellationToken, Task> watch)
        {
            if (callback == null) throw Requests.Invalid("a watch needs a callback");
            return new Watch(disposed => loop.Run(async () =>
            {
                using (var stop = CancellationTokenSource.CreateLinkedTokenSource(disposed, steering.Life))
                {
                    try
                    {
                        await watch(stop.Token);
                    }
                    catch (Exception e)
                    {
                        loop.Warn("the watch of " + Requests.Plain(name) + " has ended: " + e.Message);
                        throw;
                    }
                }
                return true;
            }));
        }
    }
}
