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
            var seen = sightings.Track(name);
            feed.Begin = () => sightings.Forget(seen);
            try
            {
                string shown = null; // the version of the last event, or "" for an absence
                for (Response pushed; (pushed = await feed.Next(stop)) != null;)
                {
                    var state = pushed;
                    var entry = state.Code == Code.NotFound ? null : new Entry(state.Value, state.Version);
                    if ((entry?.Version ?? "") == shown) continue;
                    var admitted = false;
                    await loop.CallBack(() =>
                    {
                        if (admitted = sightings.Admit(seen, state.Version)) changed(entry);
                    }, stop);
                    if (admitted) shown = entry?.Version ?? "";
                    else feed.Dispose();
                }
            }
            finally
            {
                feed.Dispose();
                sightings.Release(seen);
            }
        }
    }
}
