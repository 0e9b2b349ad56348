// A console program that shares a ball with other clients. docs/guide.md says how to build and run it.
// The ball is a counter that holds its distance from the centre spot, and a kick is an add.
using System;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

static class Ball
{
    const string Name = "{pitch}/ball";

    static int Main(string[] args)
    {
        try
        {
            Play(args.Length > 0 ? args[0] : "127.0.0.1:7400").GetAwaiter().GetResult();
            Thread.Sleep(200); // Mono 6.8 can hang if a program exits while its thread pool is still at work
            return 0;
        }
        catch (TheseusException e)
        {
            Console.Error.WriteLine(e.Message);
            return 1;
        }
    }

    static async Task Play(string target)
    {
        using (var db = await Client.ConnectAsync(target, new Options { Region = "a" }))
        using (db.Watch(Name, ball => Console.WriteLine("The ball is at " + (ball?.Text ?? "0"))))
        {
            Console.WriteLine("Press Enter to kick.");
            while (await Task.Run(() => Console.ReadLine()) != null)
            {
                try
                {
                    Console.WriteLine("You kicked it to " + await db.AddAsync(Name, 1));
                }
                catch (TheseusException e)
                {
                    Console.WriteLine((e.Error == Error.Unknown ? "That kick may have counted: " : "That kick missed: ") + e.Message);
                }
            }
        }
    }
}
