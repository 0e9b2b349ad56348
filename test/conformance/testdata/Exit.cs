// Disposes of busy clients, and prints whether each had then come to rest, or used up its second.
using System;
using System.Diagnostics;
using System.Linq;
using Theseus;

static class Exit
{
    static void Main(string[] args)
    {
        var busy = Enumerable.Range(0, 5).Sum(_ => CallsLeft(args[0]));
        Console.WriteLine(busy == 0 ? "at rest" : busy + " calls go on");
        Console.ReadLine();
    }

    static int CallsLeft(string target)
    {
        var client = Client.ConnectAsync(target).Result;
        client.GetAsync("x").Wait();
        var calls = Enumerable.Range(0, 200).Select(i => client.GetAsync("x" + i)).ToList();
        var watch = Stopwatch.StartNew();
        client.Dispose();
        return watch.ElapsedMilliseconds >= 990 ? 0 : calls.Count(call => !call.IsCompleted);
    }
}
