using System;
using System.Linq;
using Theseus.Internal;

/// <summary>Each argument is "key,hash,r,s" in hex. It is compiled together with the client.</summary>
static class Signatures
{
    static void Main(string[] args)
    {
        foreach (var parts in args.Select(arg => arg.Split(',').Select(Hex.Parse).ToArray()))
            Console.WriteLine(P256.Verify(parts[0], parts[1], parts[2], parts[3]) ? "true" : "false");
    }
}
