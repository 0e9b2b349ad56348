using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Net.Sockets;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>Opens connections.</summary>
    sealed class Dialer
    {
        public const string Shunned = "several servers of the region have failed the client's calls";

        struct Attempt
        {
            public string Address;
            public double Began;
        }

        readonly Steering steering;
        readonly Directory directory;
        readonly Loop loop;
        readonly Tls tls; // null without a CA
        // Decides which servers are recommended to this client.
        readonly uint key = BitConverter.ToUInt32(Time.RandomBytes(4), 0);

        public Dialer(Steering steering, Directory directory, Options options, Loop loop)
        {
            if (options.Token != null && options.CaPem == null) throw Requests.Invalid("a token is never sent in the clear: give the cluster's CA too");
            this.steering = steering;
            this.directory = directory;
            this.loop = loop;
            tls = options.CaPem == null ? null : new Tls(options.CaPem);
        }

        /// <summary>
        /// Tries addresses in order, without waiting long for any. Returns the first server that
        /// welcomes clients, or else any that answered, or else null. It takes none of the region shunned.
        /// </summary>
        public async Task<Connection> Race(List<string> addresses, string shunned, double timeoutMs, CancellationToken stop)
        {
            Credential token;
            try
            {
                token = await steering.Tokens.Fetch(stop);
            }
            catch (Exception e)
            {
                steering.Failed("getting a token", new IOException(e.Message));
                return null;
            }
            var pending = new Dictionary<Task<Connection>, Attempt>();
            var line = new Lineup(addresses, directory.Known(true).ToList());
            Connection best = null;
            using (var race = CancellationTokenSource.CreateLinkedTokenSource(stop))
            {
                while (!stop.IsCancellationRequested)
                {
                    var address = line.Take();
                    if (address != null) pending.Add(Open(address, token, shunned, timeoutMs, race.Token), new Attempt { Address = address, Began = Time.Now });
                    else if (pending.Count == 0) break;
                    var staggerMs = Time.Backoff(Rules.MinStaggerMs, pending.Count - 1, Rules.MaxStaggerMs);
                    var stagger = Time.Sleep(address != null ? staggerMs + Time.Jitter(staggerMs / 2) : timeoutMs, race.Token);
                    var ended = await Task.WhenAny(pending.Keys.Concat(new[] { stagger })) as Task<Connection>;
                    if (ended == null || !pending.ContainsKey(ended)) continue;
                    var attempt = pending[ended];
                    pending.Remove(ended);
                    if (ended.IsFaulted)
                    {
                        var error = ended.Exception.GetBaseException();
                        if (!stop.IsCancellationRequested) steering.Failed(attempt.Address, error);
                        line.Failed(attempt.Address, Time.Now - attempt.Began);
                        continue;
                    }
                    best?.Close("another server answered");
                    best = ended.Result;
                    if (best.Advice.Move)
                    {
                        steering.Failed(attempt.Address, new IOException("the server is leaving or not ready"));
                        line.Answered();
                        continue;
                    }
                    // To avoid those that a far server has outrun would keep the client abroad. They may only be busy with a crowd.
                    if (directory.Region != "" && best.Server.Region != directory.Region) break;
                    foreach (var slow in pending.Values.Where(a => a.Began < attempt.Began)) steering.Failed(slow.Address, new IOException("another server answered sooner"));
                    break;
                }
                race.Cancel();
            }
            foreach (var loser in pending.Keys) Discard(loser).Detach();
            return best;
        }

        /// <summary>Closes a stream off the loop, since closing TLS can block.</summary>
        public static void Close(Stream stream) => Task.Run(() => stream.Dispose()).Detach();

        static async Task Discard(Task<Connection> attempt) => (await attempt).Close("another server answered sooner");

        async Task<Connection> Open(string address, Credential token, string shunned, double timeoutMs, CancellationToken stop)
        {
            var sockets = new List<Socket>();
            using (var deadline = new Deadline(timeoutMs, stop))
            {
                var opening = Greet(address, token, sockets, deadline.Token);
                opening.Detach();
                try
                {
                    if (!await Time.Within(opening, deadline.Token)) throw new IOException("no answer to the hello");
                    var connection = await opening;
                    if (shunned != null && connection.Server.Region == shunned) throw new IOException(Shunned);
                    return connection;
                }
                catch (Exception)
                {
                    foreach (var socket in sockets) socket.Close(); // which also ends Greet
                    throw;
                }
            }
        }

        async Task<Connection> Greet(string address, Credential token, List<Socket> sockets, CancellationToken stop)
        {
            var socket = await Connect(address, sockets, stop);
            Stream stream = new BlockingStream(socket);
            if (tls != null) stream = await tls.Secure(stream);
            var connection = new Connection(steering, loop, address, socket, stream) { TokenSerial = token.Serial };
            await connection.Greet(new Hello { Cluster = directory.Cluster, Region = directory.Region, Key = key, Token = token.Text, Cookie = directory.Cookie });
            return connection;
        }

        static async Task<Socket> Connect(string address, List<Socket> sockets, CancellationToken stop)
        {
            var named = StableName.Parse(address);
            Exception failure = new IOException("the name has no address");
            foreach (var ip in (await StableName.Resolve(named.Host)).OrderBy(ip => ip.AddressFamily))
            {
                if (stop.IsCancellationRequested) break;
                try
                {
                    var socket = new Socket(ip.AddressFamily, SocketType.Stream, ProtocolType.Tcp) { NoDelay = true };
                    sockets.Add(socket);
                    await Task.Factory.FromAsync(socket.BeginConnect(ip, named.Port, null, null), socket.EndConnect);
                    return socket;
                }
                catch (SocketException e)
                {
                    sockets.LastOrDefault()?.Close();
                    failure = e;
                }
            }
            throw failure;
        }
    }
}
