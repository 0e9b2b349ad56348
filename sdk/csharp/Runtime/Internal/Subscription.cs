using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// A watch's subscription on one connection. It holds only the newest response that hasn't been taken, and
    /// the newest entry for each name of a place, so an application that falls behind uses bounded memory.
    /// </summary>
    sealed class Subscription
    {
        const string Behind = "the application has fallen too far behind";

        readonly Op op;
        readonly Bell arrived = new Bell();
        readonly Events events = new Events();
        Response latest;
        readonly Dictionary<string, PlaceEntry> entries = new Dictionary<string, PlaceEntry>();
        TheseusException failure;

        public readonly double Started = Time.Now;
        public readonly string Name;
        public readonly Action Cancel;

        public Subscription(Op op, string name, Action cancel)
        {
            this.op = op;
            Name = name;
            Cancel = cancel;
        }

        /// <summary>The entries that have arrived intact, and that Next hasn't returned.</summary>
        public IEnumerable<PlaceEntry> Untaken => entries.Values;

        public bool Arriving => latest?.More == true;

        public void Offer(Response response)
        {
            if ((response = events.Read(response)) == null) return;
            failure = failure ?? response.Failure(op);
            if (op == Op.Follow)
            {
                OfferPage(response);
                return;
            }
            if (failure == null) response.Entries?.ForEach(entry => entries[entry.Name] = entry);
            response.Kept = response.Kept ?? latest?.Kept;
            latest = response;
            if (entries.Count > Rules.MaxUntaken)
            {
                failure = failure ?? new TheseusException(Error.Unavailable, Behind);
                entries.Clear();
                Cancel();
            }
            arrived.Ring();
        }

        /// <summary>A log's pages are joined. Those that have arrived intact are taken before any failure.</summary>
        void OfferPage(Response response)
        {
            if (failure == null && (response.Log == null || latest?.Log.Join(response.Log) == false)) failure = new TheseusException(Error.Unavailable, "a page of the log came out of order");
            if (failure == null && (latest = latest ?? response).Log.Bytes > Rules.MaxUntakenLogBytes) failure = new TheseusException(Error.Unavailable, Behind);
            if (failure != null) Cancel();
            arrived.Ring();
        }

        public void Drop()
        {
            failure = failure ?? new TheseusException(Error.Unavailable, "the client has moved to another server");
            Cancel();
            arrived.Ring();
        }

        /// <summary>Returns the newest response, unless that is only part of a place's state. Returns null if stop comes first.</summary>
        public async Task<Response> Next(CancellationToken stop)
        {
            while (failure == null && (latest == null || latest.More) && !stop.IsCancellationRequested) await arrived.Wait(stop);
            if (stop.IsCancellationRequested) return null;
            if (failure != null && latest?.Log == null) throw failure;
            var response = latest;
            latest = null;
            if (op == Op.WatchPlace) response.Entries = new List<PlaceEntry>(entries.Values);
            entries.Clear();
            return response;
        }
    }

    /// <summary>A series of subscriptions, each of which starts with a fresh read, so that nothing is missed between them.</summary>
    sealed class Feed : IDisposable
    {
        readonly Steering steering;
        readonly Request request;
        Subscription subscription;
        bool answered; // Next has returned one of the subscription's responses
        int failures;

        /// <summary>Whether the latest response was the first of its subscription.</summary>
        public bool Fresh { get; private set; }

        /// <summary>Whether part of the next response has come.</summary>
        public bool Arriving => subscription?.Arriving == true;

        /// <summary>Why the last subscription ended.</summary>
        public string Trouble { get; private set; }

        /// <summary>Is called before each subscription, to say in its request what the watch has already.</summary>
        public Action<Request> Begin;

        /// <summary>Is given what is left of each subscription to a place.</summary>
        public Action<IEnumerable<PlaceEntry>> Salvage;

        public Feed(Steering steering, Request request)
        {
            this.steering = steering;
            this.request = request;
        }

        /// <summary>Returns the next response, or null if stop comes first. Throws only if trying again can't help.</summary>
        public async Task<Response> Next(CancellationToken stop)
        {
            while (!stop.IsCancellationRequested)
            {
                TheseusException failure;
                try
                {
                    answered &= subscription != null;
                    Fresh = !answered;
                    if (subscription == null) Begin?.Invoke(request);
                    subscription = subscription ?? (await steering.Current(stop))?.Subscribe(request);
                    var response = subscription == null ? null : await subscription.Next(stop);
                    failures = 0;
                    answered |= response != null;
                    return response;
                }
                catch (TheseusException e)
                {
                    failure = e;
                }
                await Restart(failure, stop);
            }
            return null;
        }

        async Task Restart(TheseusException failure, CancellationToken stop)
        {
            Dispose();
            if (stop.IsCancellationRequested) return;
            if (failure.IsFinal || steering.Life.IsCancellationRequested) throw failure;
            Trouble = failure.Message;
            if (++failures > 1) await Time.Sleep(Time.Jitter(Time.Backoff(Rules.MinWatchPauseMs, failures, Rules.MaxWatchPauseMs)), stop);
        }

        public void Dispose()
        {
            if (subscription != null) Salvage?.Invoke(subscription.Untaken);
            subscription?.Cancel();
            subscription = null;
        }
    }
}
