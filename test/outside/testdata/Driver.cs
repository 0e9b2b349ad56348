// The C# client as a driver of the outside check, with the lines of driver.mjs. As in a game, one
// thread makes every call and runs every callback, so what the application sees goes out in that order.
using System;
using System.Collections.Generic;
using System.IO;
using System.Text;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using System.Web.Script.Serialization;
using Theseus;

static class Driver
{
#pragma warning disable 649 // the JSON parser sets these fields
    class Request
    {
        public long id, ms, owner;
        public string kind, name, value;
        public RequestOptions options = new RequestOptions();
    }

    class RequestOptions
    {
        public string ifVersion;
        public bool ifAbsent, ifPresent, keepTtl;
        public long ttlMs;
    }
#pragma warning restore 649

    const int TimeoutMs = 10000;

    static readonly JavaScriptSerializer json = new JavaScriptSerializer { MaxJsonLength = int.MaxValue };
    static readonly Dictionary<long, Watch> watches = new Dictionary<long, Watch>();
    static readonly Dictionary<long, Ownership> owners = new Dictionary<long, Ownership>();
    static Client db;

    static string Env(string name) => Environment.GetEnvironmentVariable(name) ?? "";

    static void Main()
    {
        var game = new CallbackQueue();
        SynchronizationContext.SetSynchronizationContext(game);
        var input = new Thread(() =>
        {
            for (string line; (line = Console.ReadLine()) != null;) game.Post(request => Serve((Request)request), json.Deserialize<Request>(line));
        });
        input.Start();
        Connect();
        while (!input.Join(1)) game.Run();
    }

    static async void Connect()
    {
        var options = new Options { Region = Env("REGION"), Timeout = TimeSpan.FromMilliseconds(TimeoutMs), OnWarning = _ => { } };
        if (Env("CA") != "")
        {
            options.CaPem = File.ReadAllText(Env("CA"));
            options.Token = () => Task.FromResult(File.ReadAllText(Env("TOKEN_FILE")));
        }
        db = await Client.ConnectAsync("file:" + Env("SERVERS"), options);
        Tell(0);
    }

    static async void Serve(Request r)
    {
        var o = r.options;
        var cancel = r.ms < TimeoutMs ? new CancellationTokenSource((int)r.ms).Token : CancellationToken.None;
        var ttl = o.ttlMs == 0 ? (TimeSpan?)null : TimeSpan.FromMilliseconds(o.ttlMs);
        var condition = o.ifVersion != null ? Condition.IfVersion(o.ifVersion) : o.ifAbsent ? Condition.IfAbsent : o.ifPresent ? Condition.IfPresent : null;
        try
        {
            switch (r.kind)
            {
                case "add": Tell(r.id, (await db.AddAsync(r.name, long.Parse(r.value), condition, ttl, cancel)).ToString()); break;
                case "get": Show(r.id, await db.GetAsync(r.name, cancel)); break;
                case "put": Tell(r.id, version: await db.PutAsync(r.name, r.value, condition, ttl, o.keepTtl, cancel)); break;
                case "delete": await db.DeleteAsync(r.name, condition, cancel); Tell(r.id); break;
                case "renew": Tell(r.id, version: await db.ExpireAsync(r.name, ttl, condition, cancel)); break;
                case "own": Show(r.id, (owners[r.id] = await db.OwnAsync(r.name, "", ttl.Value, cancel)).Taken); break;
                case "owner put": await owners[r.owner].PutAsync(Encoding.UTF8.GetBytes(r.value)); Tell(r.id); break;
                case "release": await owners[r.owner].ReleaseAsync(); Tell(r.id); break;
                case "unwatch": watches[r.id].Dispose(); break;
                case "event":
                    await (watches[r.id] = db.Watch(r.name, entry => Show(r.id, entry), 100)).Ended;
                    Tell(r.id, error: "the watch ended");
                    break;
            }
        }
        catch (Exception e)
        {
            var error = e is OperationCanceledException ? Error.Unavailable : (e as TheseusException)?.Error;
            var current = (e as ConditionFailedException)?.Current;
            Tell(r.id, current?.Text, current?.Version, Regex.Replace(error.ToString(), "(?<=.)[A-Z]", "_$0").ToLowerInvariant(), e.GetType() + ": " + e.Message);
        }
    }

    static void Show(long id, Entry entry) => Tell(id, entry?.Text, entry?.Version);

    static void Tell(long id, string value = null, string version = null, string code = null, string error = null) =>
        Console.WriteLine(json.Serialize(new { id, value, version, code, error }));
}
