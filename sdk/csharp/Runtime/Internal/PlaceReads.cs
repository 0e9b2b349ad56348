using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// Each state of a place that is shown can overtake the others that are on their way, so a crowd of readers would starve each other. Only a
    /// few begin together. The calls that come while any of those is under way share one read, which begins afterwards and so is fresh for them all.
    /// So do its guests: the calls that are for a part of the prefix. Guests alone don't keep a line going.
    /// </summary>
    sealed class PlaceReads
    {
        /// <summary>One read, and the calls that still wait for it.</summary>
        sealed class Read
        {
            public readonly HashSet<Call<IReadOnlyDictionary<string, Entry>>> Calls = new HashSet<Call<IReadOnlyDictionary<string, Entry>>>(); // each named by its prefix
            public readonly TaskCompletionSource<bool> Over = Time.Promise<bool>();
            // These are set once it has begun.
            public PlaceWatch Place;
            public Action Stop;
        }

        sealed class ReadLine
        {
            public int Begun, Running;
            public bool TakesGuests;
            public Read Next;
        }

        readonly Steering steering;
        readonly Sightings sightings;
        readonly Dictionary<string, ReadLine> lines = new Dictionary<string, ReadLine>(); // for each prefix that is being read

        public PlaceReads(Steering steering, Sightings sightings)
        {
            this.steering = steering;
            this.sightings = sightings;
        }

        /// <summary>Completes the call, by the deadline at the latest. The prefix must be valid.</summary>
        public async Task Get(string prefix, Call<IReadOnlyDictionary<string, Entry>> call, Deadline deadline)
        {
            call.Name = prefix;
            var line = call.Deadline - Time.Now < Rules.MinGuestTimeMs ? null : WiderLine(prefix);
            if (line != null && await ReadAsGuest(line.Next = line.Next ?? new Read(), call, deadline.Token)) return;
            if (!lines.TryGetValue(prefix, out line)) lines.Add(prefix, line = new ReadLine());
            line.TakesGuests = true;
            var alone = line.Begun < Rules.PlaceReadsAtOnce;
            var read = alone ? new Read() : line.Next = line.Next ?? new Read();
            read.Calls.Add(call);
            if (alone) Run(prefix, line, read).Detach();
            await Time.Within(read.Over.Task, deadline.Token);
            if (!read.Calls.Remove(call)) return;
            call.Complete(default(State), deadline.GaveUp(read.Place?.Trouble));
            if (read.Calls.Count == 0) read.Stop?.Invoke();
        }

        ReadLine WiderLine(string prefix)
        {
            ReadLine line;
            for (var end = 0; end < prefix.Length && lines.Count > 0; end++)
                if (lines.TryGetValue(prefix.Substring(0, end), out line) && line.TakesGuests) return line;
            return null;
        }

        /// <summary>Returns false if the call must read by itself. A wider read may be slow, denied or too large.</summary>
        static async Task<bool> ReadAsGuest(Read read, Call<IReadOnlyDictionary<string, Entry>> call, CancellationToken stop)
        {
            read.Calls.Add(call);
            using (var half = new Deadline((call.Deadline - Time.Now) / 2, stop)) await Time.Within(read.Over.Task, half.Token);
            if (read.Calls.Remove(call) && read.Calls.Count == 0) read.Stop?.Invoke();
            return call.Done.Task.IsCompleted;
        }

        /// <summary>Makes a read, and then begins the shared one if this was the last that it waited for.</summary>
        async Task Run(string prefix, ReadLine line, Read read)
        {
            line.Begun++;
            line.Running++;
            IReadOnlyDictionary<string, Entry> state = null;
            Exception error = null;
            try
            {
                using (var wanted = new CancellationTokenSource())
                using (read.Place = new PlaceWatch(steering, sightings, Reader.Place, prefix))
                {
                    read.Stop = wanted.Cancel;
                    while (state == null && await read.Place.Wait(wanted.Token)) state = read.Place.Take();
                }
            }
            catch (Exception e)
            {
                error = e;
            }
            Answer(read, prefix, state, error);
            if (--line.Running > 0) return;
            var next = line.Next;
            line.Begun = 0;
            line.Next = null;
            line.TakesGuests = next != null && next.Calls.Any(call => call.Name == prefix);
            if (next?.Calls.Count > 0) Run(prefix, line, next).Detach();
            else lines.Remove(prefix);
        }

        /// <summary>The calls complete in the step of the loop that takes the state, as a get does, so that no later answer reaches a caller first.</summary>
        static void Answer(Read read, string prefix, IReadOnlyDictionary<string, Entry> state, Exception error)
        {
            var left = read.Calls.Count;
            foreach (var call in read.Calls)
            {
                var isLast = --left == 0;
                if (call.Name != prefix && state == null) continue;
                // The application may change the bytes that it is given.
                var own = isLast && call.Name == prefix ? state
                    : state?.Where(o => Requests.IsUnder(o.Key, Requests.Plain(call.Name))).ToDictionary(o => o.Key, o => new Entry((byte[])o.Value.Value.Clone(), o.Value.Version));
                call.Result = _ => own;
                call.Complete(default(State), error);
            }
            read.Calls.Clear();
            read.Over.SetResult(true);
        }
    }
}
