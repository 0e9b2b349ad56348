// A game that waits for ten adds a frame, in several ways. Its frames have no length, but each ends with all its answers in the context's queue.
// It fails if an answer misses its frame, if it sees a counter fall, or if one object's waits hold up another's answers.
using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

class BusyFrames
{
    const int Frames = 30, CallsInAFrame = 10;

    static readonly CallbackQueue context = new CallbackQueue(); // stands for Unity's
    static int frame, slowest, unanswered;
    static long highest;
    static bool fell;

    static Action<long> Expect()
    {
        var madeIn = frame;
        unanswered++;
        return total =>
        {
            unanswered--;
            slowest = Math.Max(slowest, frame - madeIn);
            fell |= total < highest;
            highest = total;
        };
    }

    static async void Await(Task<long> call, Action<long> then) => then(await call);

    static async void AwaitAll(Task<long> call, Action<long> then) => then((await Task.WhenAll(call, Task.FromResult(0L)))[0]);

    static void Continue(Task<long> call, Action<long> then) =>
        call.ContinueWith(done => then(done.Result), TaskScheduler.FromCurrentSynchronizationContext());

    // Calls on one object end in order, so the earlier ones have their answers once this has.
    static void Settle(Client db, string name) => db.AddAsync(name, 0, Condition.IfPresent).Wait();

    static bool Play(Client db, string name, Action<int, Task<long>> wait)
    {
        highest = slowest = 0;
        var bystanders = 0;
        for (frame = 0; frame < Frames || unanswered > 0; frame++)
        {
            for (var i = 0; i < CallsInAFrame && frame < Frames; i++) wait(i, db.AddAsync(name, 1));
            Settle(db, name);
            Await(db.AddAsync(name + "/bystander", 1), _ => bystanders++);
            Settle(db, name + "/bystander");
            context.Run();
            if (bystanders <= frame) slowest = int.MaxValue;
        }
        Console.WriteLine("{0}: the slowest answer took {1} more frames; a counter fell: {2}", name, slowest, fell);
        return slowest == 0 && !fell;
    }

    static int Main(string[] args) // the target
    {
        using (var db = Client.ConnectAsync(args[0], new Options { Timeout = TimeSpan.FromSeconds(20) }).Result)
        {
            SynchronizationContext.SetSynchronizationContext(context);
            var passed = new List<bool>
            {
                Play(db, "all", (i, add) => AwaitAll(add, Expect())),
                Play(db, "all and awaits", (i, add) => { if (i % 2 == 0) AwaitAll(add, Expect()); else Await(add, Expect()); }),
                Play(db, "continued", (i, add) => Continue(add, Expect())),
                Play(db, "continued and then awaits", (i, add) => { if (i < 5) Continue(add, Expect()); else Await(add, Expect()); }),
                Play(db, "continued and awaits in turn", (i, add) => { if (i % 2 == 0) Continue(add, Expect()); else Await(add, Expect()); }),
            };
            return passed.Contains(false) ? 1 : 0;
        }
    }
}
