using System;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// See "Watching" in docs/protocol.md. An event is checked against what the application has seen on the
    /// callback's own thread, just before the callback, since it may have waited a frame or longer to get there.
    /// If it may have been overtaken, the watch subscribes afresh.
    /// </summary>
    static class ObjectWatch
    {
        public static async Task Run(Feed feed, Loop loop, Sightings sightings, string name, Action<Entry> changed, CancellationToken stop)
        {
            var view = sightings.Open(Reader.Watch, name);
            feed.Begin = view.Restart;
            try
            {
                string shown = null; // the version of the last event, or "" for an absence
                for (Response pushed; (pushed = await feed.Next(stop)) != null;)
                {
                    var state = new State { Version = pushed.Version, Value = pushed.Code == Code.NotFound ? null : pushed.Value };
                    var entry = state.ToEntry();
                    if ((entry?.Version ?? "") == shown) continue;
                    var admitted = false;
                    Action deliver = () =>
                    {
                        if (admitted = view.Admit(state)) changed(entry);
                    };
                    if (view.Admit(state, true)) await loop.CallBack(deliver, stop);
                    if (admitted) shown = entry?.Version ?? "";
                    else feed.Dispose();
                }
            }
            finally
            {
                feed.Dispose();
                sightings.Close(view);
            }
        }
    }
}
