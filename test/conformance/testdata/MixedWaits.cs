// A game waits for its adds by awaits, by ContinueWith, by both and not at all. It also awaits each one late, as soon as it finds that it has ended.
// It fails if any total is shown ahead of an earlier one that was waited for in time, or if a continuation runs twice or on another thread.
using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

class MixedWaits
{
    static readonly CallbackQueue context = new CallbackQueue(); // stands for Unity's
    static readonly Thread game = Thread.CurrentThread;

    static async void Await(Task<long> call, Action<long> then) => then(await call);

    // Each letter is one add, and all have their answers before the next frame.
    static bool Play(Client db, string ways)
    {
        var due = new List<long>(); // a total for each wait that began in time, until it has been shown
        var notAwaitedLate = new List<Task<long>>();
        string wrong = null;
        Action<long> show = total =>
        {
            if (Thread.CurrentThread != game) wrong = total + " came on another thread";
            else if (due.Count > 0 && due[0] < total) wrong = total + " came ahead of " + due[0];
        };
        Action<long> showOnce = total =>
        {
            show(total);
            if (!due.Remove(total)) wrong = total + " came twice";
        };
        foreach (var way in ways)
        {
            var add = db.AddAsync(ways, 1);
            notAwaitedLate.Add(add);
            due.AddRange(Enumerable.Repeat((long)notAwaitedLate.Count, way == 'b' ? 2 : way == 'n' ? 0 : 1));
            if (way == 'a' || way == 'b') Await(add, showOnce);
            if (way == 'c' || way == 'b') add.ContinueWith(done => showOnce(done.Result), TaskScheduler.FromCurrentSynchronizationContext());
        }
        db.AddAsync(ways, 0, Condition.IfPresent).Wait(); // calls on one object end in order
        for (var frame = 0; frame < 4 * ways.Length; frame++)
        {
            context.Run();
            foreach (var ended in notAwaitedLate.FindAll(add => add.IsCompleted))
            {
                notAwaitedLate.Remove(ended);
                Await(ended, show);
            }
        }
        if (due.Count + notAwaitedLate.Count > 0) wrong = "some answers never came";
        if (wrong != null) Console.WriteLine("{0}: {1}", ways, wrong);
        return wrong == null;
    }

    static int Main(string[] args) // the target
    {
        const string Ways = "acbn"; // await, ContinueWith, both, neither
        var mixes = from x in Ways from y in Ways from z in Ways select new string(new[] { x, y, z });
        var backlogs = from x in Ways from y in Ways select string.Concat(Enumerable.Repeat(new string(new[] { x, y }), 40));
        using (var db = Client.ConnectAsync(args[0], new Options { Timeout = TimeSpan.FromSeconds(20) }).Result)
        {
            SynchronizationContext.SetSynchronizationContext(context);
            return mixes.Concat(backlogs).ToList().ConvertAll(ways => Play(db, ways)).Contains(false) ? 1 : 0;
        }
    }
}
