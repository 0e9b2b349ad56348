// The C# client's driver: see ../README.md. Like a game, it runs callbacks on its main thread once a frame.
using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Text.RegularExpressions;
using System.Threading;
using System.Threading.Tasks;
using Theseus;

static class Driver
{
    static readonly CallbackQueue callbacks = new CallbackQueue();
    static readonly ConcurrentDictionary<string, Watch> watches = new ConcurrentDictionary<string, Watch>();
    static readonly ConcurrentDictionary<string, CancellationTokenSource> writes = new ConcurrentDictionary<string, CancellationTokenSource>();
    static readonly ConcurrentDictionary<string, Ownership> owners = new ConcurrentDictionary<string, Ownership>();
    static volatile bool paused;
    static Thread game;
    static Client root;

    static void Main()
    {
        game = Thread.CurrentThread;
        var input = new Thread(() =>
        {
            for (string line; (line = Console.ReadLine()) != null;) Answer(line.Split(' '));
        });
        input.Start();
        while (!input.Join(10))
            if (!paused) callbacks.Run();
        root?.Dispose();
    }

    static async void Answer(string[] words)
    {
        var args = words.Skip(2).Select(pair => pair.Split('=')).ToDictionary(pair => pair[0], pair => Uri.UnescapeDataString(pair[1]));
        try
        {
            Say(words[0], "ok", await Call(words[0], words[1], key => { string value; return args.TryGetValue(key, out value) ? value : null; }));
        }
        catch (OperationCanceledException)
        {
            Say(words[0], "unavailable", "");
        }
        catch (TheseusException e)
        {
            var status = Regex.Replace(e.Error.ToString(), "(?<=.)[A-Z]", "_$0").ToLowerInvariant();
            Say(words[0], status, Field("message", e.Message) + Object((e as ConditionFailedException)?.Current)
                + (e.Step == null ? "" : " step=" + e.Step + Field("name", e.StepName)) + (e is TrimmedException ? " next=" + ((TrimmedException)e).Next : ""));
        }
    }

    static async Task<string> Call(string id, string verb, Func<string, string> arg)
    {
        var name = arg("name");
        var client = arg("space") == null ? root : root.Space(arg("space"));
        var value = Bytes(arg("value") ?? "");
        var ttl = TtlOf(arg);
        var condition = ConditionOf(arg);
        switch (verb)
        {
            case "connect":
                var options = new Options { Region = arg("region"), Timeout = TimeSpan.FromMilliseconds(double.Parse(arg("timeout"))), Callbacks = callbacks };
                options.OnWarning = message => CalledBack("0", "warning", Field("message", message));
                options.OnConnectionChange = connected => CalledBack("1", "changed", Connected(connected));
                if (arg("ca_file") != null) options.CaPem = File.ReadAllText(arg("ca_file"));
                if (arg("token_file") != null) options.Token = () => Task.FromResult(File.ReadAllText(arg("token_file")));
                root = await Client.ConnectAsync(arg("target"), options);
                return "";
            case "server": return Field("id", client.Server?.Id ?? "") + Connected(client.Connected);
            case "refresh_token": await client.RefreshTokenAsync(); return "";
            case "get": return Object(await client.GetAsync(name));
            case "put": return Field("version", await client.PutAsync(name, value, condition, ttl, arg("keep_ttl") != null, Cancellable(id)));
            case "delete": await client.DeleteAsync(name, condition); return "";
            case "add": return Field("total", (await client.AddAsync(name, long.Parse(arg("delta")), condition, ttl, Cancellable(id))).ToString());
            case "expire": return Field("version", await client.ExpireAsync(name, ttl, condition));
            case "append":
                return TimeLeft(await client.UpdateAsync(name, old =>
                {
                    if (arg("delay") != null) Thread.Sleep(int.Parse(arg("delay")));
                    return old == null ? value : old.Value.Concat(value).ToArray();
                }, ttl, Cancellable(id)));
            case "get_place": return Place(await client.GetPlaceAsync(name));
            case "commit": return Result(await client.CommitAsync(Steps(arg), Cancellable(id)));
            case "snapshot": return Place((await client.SnapshotAsync(name.Split(','))).Where(e => e.Value != null));
            case "move":
                return Result(await client.TransactAsync(new[] { name, arg("to") }, now =>
                    now[name] == null || now[arg("to")] != null ? null : Steps(arg).Concat(new[] { Step.Delete(name), Step.Put(arg("to"), now[name].Value) })));
            case "log_append": return " number=" + await client.AppendAsync(name, value, Cancellable(id));
            case "read_log":
                var page = await client.ReadLogAsync(name, Number(arg("after")), Number(arg("last")), int.Parse(arg("limit") ?? "1000"));
                return string.Concat(page.Entries.Select(e => Field("@" + e.Number, "") + Hex(e.Value))) + $" last={page.Last} keep={page.Keep ?? 0} ttl={page.Ttl?.TotalMilliseconds ?? 0}";
            case "follow":
                await (watches[id] = client.Follow(name, e => CalledBack(id, "event", Logged(e), arg("throw")), Number(arg("after")), Number(arg("last")), arg("skip_gaps") != null)).Ended;
                return "";
            case "retain": await client.RetainAsync(name, Number(arg("keep")), ttl); return "";
            case "trim": await client.TrimAsync(name, long.Parse(arg("through"))); return "";
            case "delete_log": await client.DeleteLogAsync(name); return "";
            case "watch": await (watches[id] = client.Watch(name, entry => CalledBack(id, "event", Object(entry), arg("throw")))).Ended; return "";
            case "watch_place": await (watches[id] = client.WatchPlace(name, changes => CalledBack(id, "event", Place(changes), arg("throw")), int.Parse(arg("rate") ?? "60"))).Ended; return "";
            case "own":
                var owner = owners[id] = await client.OwnAsync(name, arg("label"), ttl.Value);
                Say(id, "event", Field("value", Hex(owner.Taken.Value)));
                await owner.Lost;
                return "";
            case "owner_put": await owners[arg("id")].PutAsync(value); return "";
            case "release": await owners[arg("id")].ReleaseAsync(); return "";
            case "garbage":
                var position = new byte[32];
                return Garbage("put", 1, () => client.PutAsync(name, position)) + Garbage("get", 1, () => client.GetAsync(name))
                    + Garbage("stream", 5, () => client.PutAsync(name, position, ttl: TimeSpan.FromMinutes(1)));
            case "pause": paused = true; return "";
            case "resume": paused = false; return "";
            case "cancel":
                if (writes.ContainsKey(arg("id"))) writes[arg("id")].Cancel();
                else watches[arg("id")].Dispose();
                return "";
            default: throw new ArgumentException(verb);
        }
    }

    static byte[] Bytes(string hex) => Enumerable.Range(0, hex.Length / 2).Select(i => Convert.ToByte(hex.Substring(2 * i, 2), 16)).ToArray();

    static long? Number(string text) => text == null ? (long?)null : long.Parse(text);

    static TimeSpan? TtlOf(Func<string, string> arg) => arg("ttl") == null ? (TimeSpan?)null : TimeSpan.FromMilliseconds(double.Parse(arg("ttl")));

    static Condition ConditionOf(Func<string, string> arg) => arg("if_version") != null ? Condition.IfVersion(arg("if_version"))
        : arg("min") != null || arg("max") != null ? Condition.Between(Number(arg("min")) ?? long.MinValue, Number(arg("max")) ?? long.MaxValue)
        : arg("if") == "absent" ? Condition.IfAbsent
        : arg("if") == "present" ? Condition.IfPresent : null;

    static IEnumerable<Step> Steps(Func<string, string> all)
    {
        for (var i = 0; all(i + ".op") != null; i++)
        {
            Func<string, string> arg = key => all(i + "." + key);
            var name = arg("name");
            switch (arg("op"))
            {
                case "check": yield return Step.Check(name, ConditionOf(arg)); break;
                case "put": yield return Step.Put(name, Bytes(arg("value")), ConditionOf(arg), TtlOf(arg), arg("keep_ttl") != null); break;
                case "delete": yield return Step.Delete(name, ConditionOf(arg)); break;
                case "append": yield return Step.Append(name, Bytes(arg("value"))); break;
                case "add": yield return Step.Add(name, long.Parse(arg("delta")), ConditionOf(arg), TtlOf(arg)); break;
            }
        }
    }

    static string Result(Committed done) => done == null ? "" : Field("version", done.Version) + Field("totals", string.Join(" ", done.Totals));

    static string Logged(LogEntry e) => $" number={e.Number} value={Hex(e.Value)} time={new DateTimeOffset(e.Time).ToUnixTimeMilliseconds()}" + Field("writer", e.Writer);

    static CancellationToken Cancellable(string id) => (writes[id] = new CancellationTokenSource()).Token;

    static void Say(string id, string status, string fields) =>
        Console.WriteLine(id + " " + (Thread.CurrentThread.Name == "Theseus loop" ? "on_the_loop" : status) + fields);

    static void CalledBack(string id, string status, string fields, string throws = null)
    {
        Say(id, Thread.CurrentThread == game ? status : "wrong_thread", fields);
        if (throws != null) throw new InvalidOperationException("the game's own bug");
    }

    // The bytes that all threads allocate for each call, less its value of 32. So many calls are made at once.
    static string Garbage(string key, int together, Func<Task> call)
    {
        const int Rounds = 300;
        Action<int> run = rounds =>
        {
            for (Task last = null; rounds-- > 0; last.Wait())
            {
                for (var i = 0; i < together; i++) last = call();
                while (!last.IsCompleted) Thread.Sleep(1);
            }
        };
        run(20);
        return Field(key, ((RoomAfter(() => { }) - RoomAfter(() => run(Rounds))) / (Rounds * together) - 32).ToString());
    }

    // Mono has no count of allocations, so this finds how much of the nursery is left by filling it.
    static long RoomAfter(Action work)
    {
        GC.Collect();
        var collections = GC.CollectionCount(0);
        work();
        long room = 0;
        for (; GC.CollectionCount(0) == collections; room += 64) GC.KeepAlive(new byte[32]); // and a header of 32
        return room;
    }

    static string Connected(bool connected) => Field("connected", connected ? "true" : "false");

    static string Field(string key, string text) => " " + Uri.EscapeDataString(key) + "=" + Uri.EscapeDataString(text);

    static string Hex(byte[] bytes) => BitConverter.ToString(bytes).Replace("-", "").ToLowerInvariant();

    static string Object(Entry entry) => entry == null ? "" : $" value={Hex(entry.Value)} version={entry.Version}" + TimeLeft(entry);

    static string TimeLeft(Entry entry) => entry.Expires == null ? "" : " ttl=" + (long)(entry.Expires.Value - DateTime.UtcNow).TotalMilliseconds;

    static string Place(IEnumerable<KeyValuePair<string, Entry>> entries) =>
        string.Concat(entries.Select(e => Field("@" + e.Key, "") + (e.Value == null ? "-" : Hex(e.Value.Value))));
}
