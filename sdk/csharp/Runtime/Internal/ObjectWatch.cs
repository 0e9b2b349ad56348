using System;
using System.Collections.Generic;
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
            try
            {
                string shown = null; // the version of the last event, or "" for an absence
                feed.Begin = request =>
                {
                    request.Known = Hex.Parse(shown ?? "");
                    view.Restart();
                };
                var state = default(State);
                var usable = true;
                Func<bool> repeats = () => (state.IsAbsent ? "" : state.Version) == shown;
                Func<bool, bool> check = queued =>
                {
                    lock (sightings)
                    {
                        var verdict = view.JudgeEvent(name, ref state, queued);
                        usable = verdict == Verdict.InOrder || verdict == Verdict.Replaced && view.Keeps && (!state.Partial || repeats());
                        if (!usable || repeats()) return false;
                        sightings.Note(view, name, state, view.Began, queued);
                        return true;
                    }
                };
                Action deliver = () =>
                {
                    if (!check(false)) return;
                    shown = state.IsAbsent ? "" : state.Version;
                    changed(state.ToEntry());
                };
                for (Response pushed; (pushed = await feed.Next(stop)) != null;)
                {
                    state = new State { Version = pushed.Version, Value = pushed.Code == Code.NotFound ? null : pushed.Value };
                    if (repeats()) continue;
                    await sightings.AwaitHolds(name, false, stop);
                    if (sightings.Barriers.Holding) await sightings.Barriers.AwaitBarriers(new Dictionary<string, State> { [name] = state }, stop);
                    await sightings.AwaitPins(view, pinned => pinned == name, stop);
                    if (check(true)) await loop.CallBack(deliver, stop);
                    if (!usable) feed.Dispose();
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
