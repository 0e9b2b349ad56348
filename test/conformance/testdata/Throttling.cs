using System;
using Theseus.Internal;

/// <summary>Each argument is "now,answer" with the answer in hex, or "-". It sends as many writes as it may at that time, and prints their number.</summary>
static class Throttling
{
    static void Main(string[] args)
    {
        const int many = 100, bytes = 64 << 10;
        var throttle = new Throttle();
        foreach (var arg in args)
        {
            var parts = arg.Split(',');
            int now = int.Parse(parts[0]), sent = 0;
            for (; sent < many && throttle.Admits(bytes, false, now); sent++) throttle.Begin(bytes);
            var answer = parts[1] == "-" ? null : new Response(new ProtoReader(Hex.Parse(parts[1]), 0, parts[1].Length / 2));
            for (var i = 0; i < sent; i++) throttle.End(bytes, answer, now);
            Console.WriteLine(sent);
        }
    }
}
