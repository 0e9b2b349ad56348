// A game with Unity's threading: awaits and callbacks all run on one thread, once a frame, in the order posted.
// It reads a counter that only rises, in the given ways, and fails if it ever sees it fall.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Text;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

class Game : SynchronizationContext
{
    readonly ConcurrentQueue<Action> queue = new ConcurrentQueue<Action>();
    readonly Dictionary<string, int> shown = new Dictionary<string, int>();
    long highest;
    string highestBy;
    bool fell;

    public override void Post(SendOrPostCallback d, object state) => queue.Enqueue(() => d(state));

    void Drain()
    {
        Action step;
        for (var n = queue.Count; n > 0 && queue.TryDequeue(out step); n--) step();
    }

    void Saw(string way, Entry entry)
    {
        var n = long.Parse(Encoding.UTF8.GetString(entry.Value));
        shown[way]++;
        if (n < highest)
        {
            fell = true;
            Console.WriteLine("{0} gave {1} after {2} had given {3}", way, n, highestBy, highest);
            return;
        }
        highest = n;
        highestBy = way;
    }

    async void Await<T>(string way, Task<T> call, Func<T, Entry> entry)
    {
        try
        {
            Saw(way, entry(await call));
        }
        catch (TheseusException e)
        {
            Console.WriteLine(e.Message);
        }
    }

    static int Main(string[] args) // target, prefix, ways
    {
        var game = new Game();
        SetSynchronizationContext(game);
        var ways = game.shown;
        foreach (var way in args[2].Split('+')) ways[way] = 0;
        string prefix = args[1], name = prefix + "score";
        using (var client = Client.ConnectAsync(args[0]).Result)
        {
            if (ways.ContainsKey("place")) client.WatchPlace(prefix, changes => game.Saw("place", changes[name]));
            if (ways.ContainsKey("watch")) client.Watch(name, entry => game.Saw("watch", entry));
            for (var frame = 1; frame < 150 || ways.ContainsValue(0); frame++) // no way may be starved
            {
                game.Drain();
                if (ways.ContainsKey("getplace")) game.Await("getplace", client.GetPlaceAsync(prefix), place => place[name]);
                if (ways.ContainsKey("get")) game.Await("get", client.GetAsync(name), entry => entry);
                if (ways.ContainsKey("continued"))
                    client.GetAsync(name).ContinueWith(get => game.Saw("continued", get.Result), CancellationToken.None, TaskContinuationOptions.OnlyOnRanToCompletion, TaskScheduler.FromCurrentSynchronizationContext());
                Thread.Sleep(frame % 15 == 0 ? 100 : 16);
            }
        }
        Console.WriteLine("states shown: " + string.Join(" ", ways));
        return game.fell ? 1 : 0;
    }
}
