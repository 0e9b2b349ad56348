using System;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus
{
    /// <summary>How a client connects. ConnectAsync takes a copy.</summary>
    public sealed class Options
    {
        /// <summary>The region whose servers to use while it can. The default is that of the first to answer.</summary>
        public string Region { get; set; }

        /// <summary>How long each call keeps trying, and ConnectAsync too. Unless it is set, that is five seconds, but a minute for UpdateAsync and TransactAsync.</summary>
        public TimeSpan Timeout { get { return ChosenTimeout ?? TimeSpan.FromMilliseconds(Internal.Rules.DefaultTimeoutMs); } set { ChosenTimeout = value; } }

        internal TimeSpan? ChosenTimeout { get; private set; }

        /// <summary>The text of the cluster's ca.pem. It turns on TLS, and only that cluster's servers are trusted.</summary>
        public string CaPem { get; set; }

        /// <summary>
        /// Supplies a token. It is called where callbacks are: before each new connection, and when half of a
        /// token's time has gone. It needs CaPem, since a token is never sent in the clear.
        /// </summary>
        public Func<Task<string>> Token { get; set; }

        /// <summary>
        /// Where callbacks run. The default is the context that called ConnectAsync, which in Unity is the
        /// game's thread. If there is none, they run on the thread pool. See also CallbackQueue.
        /// </summary>
        public SynchronizationContext Callbacks { get; set; }

        /// <summary>Is told when the client has to use another region's server, and when a callback throws. The default writes to standard error.</summary>
        public Action<string> OnWarning { get; set; }

        /// <summary>Is told whenever Client.Connected changes after ConnectAsync. A move from one live server to another is no change.</summary>
        public Action<bool> OnConnectionChange { get; set; }

        internal Options Copy() => (Options)MemberwiseClone();
    }

    /// <summary>A server of the cluster.</summary>
    public sealed class Server
    {
        internal Server() { }

        public string Id { get; internal set; } = "";
        public string Region { get; internal set; } = "";
        public string Address { get; internal set; } = "";
    }
}
