using System;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>A request for a page of a log, which is in no object's line.</summary>
    sealed class PageRead : Exchange
    {
        readonly TaskCompletionSource<Response> done = Time.Promise<Response>();
        double probeAt = Time.Now + Rules.ListProbeMs;

        public static Task<Response> Run(Loop loop, Steering steering, Request request, double timeoutMs, CancellationToken cancel)
        {
            var read = new PageRead { Steering = steering, Name = request.Name, Cancel = cancel, Deadline = Time.Now + timeoutMs };
            loop.Every(read.Tick);
            read.Run(request);
            return read.done.Task;
        }

        bool Tick()
        {
            if (Running) Poll();
            if (!Running || Time.Now < probeAt) return Running;
            // A small read shows whether the server has stalled, or the page is only slow.
            Steering.Connection?.RoundTrip(Requests.ProbeBeside(Name)).Detach();
            probeAt = Time.Now + Rules.ListProbeMs;
            return true;
        }

        protected override void Ended(Response response, Exception error)
        {
            if (error == null) done.SetResult(response);
            else done.SetException(error);
        }
    }
}
