// One long frame, in which a game reads while another player writes. It fails if the last write, "2", is followed by anything older.
using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

class LongFrame
{
    static readonly List<string> shown = new List<string>();

    static async void Await<T>(Task<T> call, Action<T> then) => then(await call);

    static void Settle(Task call)
    {
        call.Wait();
        Thread.Sleep(100); // for its event
    }

    static int Main(string[] args) // target, prefix, and "queue" if callbacks have a queue of their own
    {
        var awaits = new CallbackQueue(); // stands for Unity's context
        var callbacks = args[2] == "queue" ? new CallbackQueue() : awaits;
        var name = args[1] + "door";
        var options = new Options { Callbacks = callbacks, Timeout = TimeSpan.FromSeconds(20) };
        using (var other = Client.ConnectAsync(args[0], new Options { Timeout = options.Timeout }).Result)
        {
            SynchronizationContext.SetSynchronizationContext(awaits);
            using (var db = Client.ConnectAsync(args[0], options).Result)
            {
                Action frame = () => { callbacks.Run(); awaits.Run(); Thread.Sleep(16); };
                Action get = () =>
                {
                    var call = db.GetAsync(name);
                    Await(call, e => shown.Add("get:" + e?.Text));
                    Settle(call);
                };
                var started = false;
                db.WatchPlace(args[1], changes => { started = true; if (changes.ContainsKey(name)) shown.Add("watch:" + changes[name]?.Text); });
                while (!started) frame();

                if (callbacks != awaits)
                {
                    get();
                    Settle(other.PutAsync(name, "2"));
                }
                else
                {
                    Settle(other.PutAsync(name, "1"));
                    other.DeleteAsync(name).Wait();
                    var place = db.GetPlaceAsync(args[1]);
                    Await(place, p => shown.Add("place:" + (p.ContainsKey(name) ? p[name].Text : "")));
                    Settle(place);
                    other.PutAsync(name, "2").Wait();
                    get();
                }
                do frame(); while (!shown.Contains("watch:2"));
            }
        }
        Console.WriteLine(string.Join(" ", shown));
        return shown.FindLastIndex(s => !s.EndsWith("2")) > shown.FindIndex(s => s.EndsWith("2")) ? 1 : 0;
    }
}
