// A game awaits a get only after its answer has come, while an earlier answer waits for the next frame.
using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

class LateAwait
{
    static readonly List<string> shown = new List<string>();

    static async Task Show(Task<Entry> read)
    {
        try
        {
            shown.Add((await read).Text);
        }
        catch (OperationCanceledException) when (read.IsCanceled)
        {
            shown.Add("cancelled");
        }
    }

    static int Main(string[] args) // the target, and "continued" if the task has another continuation too
    {
        var frames = new CallbackQueue(); // stands for Unity's context
        Action<Task> playUntil = task => { for (; !task.IsCompleted; Thread.Sleep(16)) frames.Run(); };
        using (var db = Client.ConnectAsync(args[0], new Options { Timeout = TimeSpan.FromSeconds(20) }).Result)
        {
            SynchronizationContext.SetSynchronizationContext(frames);
            db.PutAsync("score", "1").Wait();
            var first = Show(db.GetAsync("score"));
            if (args.Length > 1)
            {
                db.PutAsync("score", "2", Condition.IfPresent);
                var continued = db.GetAsync("score");
                continued.ContinueWith(_ => { }, TaskScheduler.FromCurrentSynchronizationContext());
                db.PutAsync("score", "3").Wait();
                playUntil(Task.WhenAll(first, Show(continued)));
                Console.WriteLine(string.Join(" ", shown));
                return 0;
            }
            db.PutAsync("score", "2").Wait();
            var read = db.GetAsync("score");
            db.PutAsync("score", "3").Wait(); // which ends after the get has its answer
            playUntil(Task.WhenAll(first, Show(read)));

            playUntil(Show(db.GetAsync("score", new CancellationToken(true))));
            var tooLate = new CancellationTokenSource();
            read = db.GetAsync("score", tooLate.Token);
            db.PutAsync("score", "4").Wait();
            tooLate.Cancel();
            playUntil(Show(read));

            // A continuation that is no await. It must be there before its answer, which it is if an earlier put hasn't ended yet.
            for (var inTime = false; !inTime;)
            {
                var ahead = Task.Factory.StartNew(() => db.PutAsync("score", "4", Condition.IfPresent), TaskCreationOptions.LongRunning).Result;
                var counts = false;
                first = db.GetAsync("score").ContinueWith(get => { if (counts) shown.Add(get.Result.Text); }, TaskScheduler.FromCurrentSynchronizationContext());
                counts = inTime = !ahead.IsCompleted;
            }
            db.PutAsync("score", "5").Wait();
            var second = Show(db.GetAsync("score"));
            db.PutAsync("score", "6").Wait();
            playUntil(Task.WhenAll(first, second));

            // One task is awaited twice: in time, and late.
            first = Show(db.GetAsync("score"));
            db.PutAsync("score", "7", Condition.IfPresent);
            read = db.GetAsync("score");
            second = Show(read);
            db.PutAsync("score", "8").Wait();
            playUntil(Task.WhenAll(first, second, Show(read)));
        }
        Console.WriteLine(string.Join(" ", shown));
        return string.Join(" ", shown) == "1 2 cancelled 3 4 5 6 7 7" ? 0 : 1;
    }
}
