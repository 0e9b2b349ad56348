// A game waits for some adds under a copy of its context, as Mono makes for ExecutionContext.Run, and for others directly.
// It fails if the totals come out of order, or if an await of another context of the same type is run in the game's.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

// Like Unity's, a copy shares the queue, and has other state of its own.
sealed class CopiedContext : SynchronizationContext
{
    static readonly List<long> shown = new List<long>();

    readonly ConcurrentQueue<Action> queue;
    readonly List<Action> frame = new List<Action>();
    int operations; // async void methods under way

    CopiedContext(ConcurrentQueue<Action> queue)
    {
        this.queue = queue;
    }

    public override void Post(SendOrPostCallback work, object state) => queue.Enqueue(() => work(state));

    public override SynchronizationContext CreateCopy() => new CopiedContext(queue);

    public override void OperationStarted() => Interlocked.Increment(ref operations);

    public override void OperationCompleted() => Interlocked.Decrement(ref operations);

    bool Shows(string want)
    {
        for (Action work; queue.TryDequeue(out work); frame.Add(work)) work();
        Console.WriteLine("the game has seen {0}, and should have seen {1}", string.Join(" ", shown), want);
        return string.Join(" ", shown) == want;
    }

    static async void Show(Task<long> add) => shown.Add(await add);

    static void UnderACopy(Action work) => ExecutionContext.Run(ExecutionContext.Capture(), _ => work(), null);

    static int Main(string[] args) // the target
    {
        using (var db = Client.ConnectAsync(args[0], new Options { Timeout = TimeSpan.FromSeconds(20) }).Result)
        {
            CopiedContext game = new CopiedContext(new ConcurrentQueue<Action>()), stranger = new CopiedContext(new ConcurrentQueue<Action>());
            Func<Task<long>> add = () => db.AddAsync("score", 1);
            SetSynchronizationContext(game);
            var call = add();
            UnderACopy(() => Show(call));
            Show(add());
            call = add();
            UnderACopy(() => call.ContinueWith(done => shown.Add(done.Result), TaskScheduler.FromCurrentSynchronizationContext()));
            UnderACopy(() => call = add());
            Show(call);
            Show(add());
            call = add();
            SetSynchronizationContext(stranger);
            Show(call);
            SetSynchronizationContext(game);
            db.AddAsync("score", 0, Condition.IfPresent).Wait(); // calls on one object end in order
            return game.Shows("1 2 3 4 5") && stranger.Shows("1 2 3 4 5 6") ? 0 : 1;
        }
    }
}
