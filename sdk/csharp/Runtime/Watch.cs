using System;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus
{
    /// <summary>A running watch. It outlasts servers and outages.</summary>
    public sealed class Watch : IDisposable
    {
        readonly CancellationTokenSource stop = new CancellationTokenSource();

        internal Watch(Func<CancellationToken, Task> run)
        {
            Ended = run(stop.Token);
        }

        /// <summary>
        /// Completes once the watch or its client has been disposed of. It fails if the servers refuse the watch,
        /// which also goes to Options.OnWarning. So does an exception of the callback, but the watch goes on.
        /// </summary>
        public Task Ended { get; }

        /// <summary>Ends the watch. If this is called on the callbacks' thread, no callback follows it.</summary>
        public void Dispose() => stop.Cancel();
    }
}
