using System.Collections.Generic;

namespace Theseus.Internal
{
    /// <summary>What other calls have shown the application of a watched name, since the watch's subscription began.</summary>
    sealed class Seen
    {
        public string Name, Newest = "";
        public bool Unversioned;
    }

    /// <summary>Has a Seen for each watch of an object. Callbacks' threads use it too, so its lock guards them all.</summary>
    sealed class Sightings
    {
        readonly Dictionary<string, List<Seen>> names = new Dictionary<string, List<Seen>>();

        public Seen Track(string name)
        {
            var seen = new Seen { Name = name };
            lock (names)
            {
                if (!names.ContainsKey(name)) names.Add(name, new List<Seen>());
                names[name].Add(seen);
            }
            return seen;
        }

        public void Release(Seen seen)
        {
            lock (names)
                if (names[seen.Name].Remove(seen) && names[seen.Name].Count == 0) names.Remove(seen.Name);
        }

        public void Forget(Seen seen)
        {
            lock (names)
            {
                seen.Newest = "";
                seen.Unversioned = false;
            }
        }

        /// <summary>Records what a call is about to show the application.</summary>
        public void Note(string name, string version, Seen source = null)
        {
            List<Seen> watches;
            lock (names)
            {
                if (!names.TryGetValue(name, out watches)) return;
                foreach (var seen in watches)
                {
                    if (seen == source) continue;
                    seen.Unversioned |= version == "";
                    if (string.CompareOrdinal(version, seen.Newest) > 0) seen.Newest = version;
                }
            }
        }

        /// <summary>Returns whether an event is certainly no older than anything shown, and if so notes it.</summary>
        public bool Admit(Seen seen, string version)
        {
            lock (names)
            {
                if (string.CompareOrdinal(version, seen.Newest) < 0 || seen.Unversioned && version != "") return false;
                Note(seen.Name, version, seen);
                return true;
            }
        }
    }
}
