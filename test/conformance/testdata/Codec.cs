using System;
using System.Collections;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Reflection;
using System.Text;
using System.Text.RegularExpressions;
using Theseus;
using Theseus.Internal;

/// <summary>Shows TestCSharpCodec what the codec does. It is compiled together with the client.</summary>
static class Codec
{
    static void Main(string[] args)
    {
        CultureInfo.CurrentCulture = CultureInfo.InvariantCulture;
        if (args[0] == "requests") Requests();
        if (args[0] == "members") Console.WriteLine(string.Join(" ", Members(typeof(Response), "")));
        if (args[0] == "enums")
            foreach (var type in new[] { typeof(Op), typeof(Verb), typeof(Code) })
                foreach (Enum value in Enum.GetValues(type)) Console.WriteLine($"{type.Name} {value} {value:D}");
        if (args[0] == "responses")
            foreach (var frame in args.Skip(1).Select(Hex.Parse))
                Console.WriteLine(string.Join(" ", Values(new Response(new ProtoReader(frame, 0, frame.Length)), "")));
    }

    /// <summary>Prints each request's bytes, and what they must mean. No two flags of a message are always set together.</summary>
    static void Requests()
    {
        const long big = 1099511627776;
        Show(new Request(Op.Put, "n") { TimeoutMs = 4000000000, Value = B("a"), Known = B("k"), Held = B("h"), Limit = 3 },
            "op:OP_PUT name:'n' timeout_ms:4000000000 value:'a' sum:0xc1d04330 known:'k' held:'h' limit:3");
        Show(new Request(Op.Hello) { Hello = new Hello { Cluster = "c", Region = "r", Token = "t", Key = 4000000000, Cookie = B("k") } },
            "op:OP_HELLO hello{version:1 cluster:'c' region:'r' token:'t' key:4000000000 cookie:'k' frame_checksums:true follow_places:true upload_notes:true paced_events:true}");
        Show(new Retry { Id = B("i"), Born = big, From = 2, Until = 3, Connection = B("c"), Withdraw = true }, "id:'i' born:1099511627776 from:2 until:3 connection:'c' withdraw:true");
        Show(new Retry { Id = B("i"), After = B("a"), AfterBorn = big, Chained = true }, "id:'i' after:'a' after_born:1099511627776 chained:true");
        Show(new Retry { Id = B("i"), Followed = true }, "id:'i' followed:true");
        Show(new Update { Verb = Verb.Put, Condition = Condition.IfVersion("6d"), KeepTtl = true }, "action:ACTION_PUT condition:CONDITION_VERSION match:'m' keep_ttl:true");
        Show(new Update { Verb = Verb.Put, Condition = Condition.IfAbsent, TtlMs = big }, "action:ACTION_PUT condition:CONDITION_ABSENT ttl_ms:1099511627776");
        Show(new Update { Verb = Verb.Delete, Condition = Condition.IfPresent }, "action:ACTION_DELETE condition:CONDITION_PRESENT");
        Show(new Update { Verb = Verb.Add, Delta = -big, Condition = Condition.Between(long.MinValue, 5) }, "action:ACTION_BOUNDED_ADD delta:-1099511627776 min:-9223372036854775808 max:5");
        Show(new Request(Op.Update) { Update = new Update { Verb = Verb.Add }, Bounds = new Bounds { Lowest = -1, Highest = long.MaxValue } },
            "op:OP_UPDATE update{action:ACTION_ADD lowest:-1 highest:9223372036854775807}");
        var append = new WireStep { Name = "m", Update = new Update { Verb = Verb.Append }, Value = B("a"), Keep = big, Through = 2 };
        Show(new Request(Op.Commit) { Steps = new[] { append, new WireStep { Name = "n" } } },
            "op:OP_COMMIT steps{name:'m' update{action:ACTION_APPEND} value:'a' sum:0xc1d04330 keep:1099511627776 through:2} steps{name:'n'}");
        Show(new Request(Op.Follow) { Log = new LogRange { After = -1, Id = ulong.MaxValue, SkipGaps = true } }, "op:OP_FOLLOW log{after:-1 id:18446744073709551615 skip_gaps:true}");
        Show(new Request(Op.ReadLog) { Log = new LogRange { FromEnd = true } }, "op:OP_READ_LOG log{from_end:true}");
    }

    static byte[] B(string text) => Encoding.UTF8.GetBytes(text);

    static void Show(Retry retry, string meaning) => Show(new Request(Op.Delete) { Retry = retry }, "op:OP_DELETE retry{" + meaning + "}");

    static void Show(Update update, string meaning) => Show(new Request(Op.Update) { Update = update }, "op:OP_UPDATE update{" + meaning + "}");

    static void Show(Request request, string meaning)
    {
        var w = new ProtoWriter();
        request.Encode(w, 7);
        Console.WriteLine(Hex.Of(w.Buffer, 0, w.Length) + " id:7 " + meaning);
    }

    static FieldInfo[] Fields(Type type) => type.GetFields(BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic);

    static bool IsMessage(Type type) => type.IsClass && type.Assembly == typeof(Response).Assembly;

    static string PathOf(string outer, FieldInfo field) =>
        field.Name == "seldom" ? outer : outer + "." + Regex.Match(field.Name, @"\w+").Value.ToLowerInvariant() + (field.FieldType == typeof(TimeSpan?) ? "ms" : "");

    static IEnumerable<string> Members(Type type, string path) =>
        type.IsGenericType ? Members(type.GetGenericArguments()[0], path) :
        IsMessage(type) ? Fields(type).SelectMany(field => Members(field.FieldType, PathOf(path, field))) : new[] { path };

    /// <summary>Those that aren't the default.</summary>
    static IEnumerable<string> Values(object value, string path)
    {
        if (value == null) return Array.Empty<string>();
        if (value is byte[]) value = Encoding.UTF8.GetString((byte[])value);
        if (value is IList) return ((IList)value).Cast<object>().SelectMany(item => Values(item, path));
        if (IsMessage(value.GetType())) return Fields(value.GetType()).SelectMany(field => Values(field.GetValue(value), PathOf(path, field)));
        if (value is TimeSpan) value = ((TimeSpan)value).Ticks / TimeSpan.TicksPerMillisecond;
        if (value is DateTime) value = ((DateTime)value - new DateTime(1970, 1, 1)).Ticks / 10;
        var text = value is Enum ? ((Enum)value).ToString("D") : value.ToString().ToLowerInvariant();
        return text == "" || text == "0" || text == "false" ? Array.Empty<string>() : new[] { path + "=" + text };
    }
}
