using System;
using System.Collections.Generic;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>Has a client's calls of TransactAsync on the same names run one after another. Those that overlapped would keep defeating each other.</summary>
    sealed class Rivals
    {
        readonly Dictionary<string, Task> latest = new Dictionary<string, Task>(); // the end of the latest on each name; its lock guards it

        /// <summary>Runs in the caller's context. It stops waiting if it is cancelled. work is given an action that lets the later ones go ahead.</summary>
        public async Task<T> Run<T>(List<string> names, Func<Action, Task<T>> work, CancellationToken cancel)
        {
            var ended = Time.Promise<bool>();
            Task earlier;
            lock (latest)
            {
                earlier = Task.WhenAll(names.Where(latest.ContainsKey).Select(name => latest[name]).ToList());
                foreach (var name in names) latest[name] = ended.Task;
            }
            try
            {
                await Time.Within(earlier, cancel);
                return await work(() => ended.TrySetResult(true));
            }
            finally
            {
                lock (latest)
                    foreach (var name in names.Where(n => latest.ContainsKey(n) && latest[n] == ended.Task)) latest.Remove(name);
                ended.TrySetResult(true);
            }
        }
    }
}
