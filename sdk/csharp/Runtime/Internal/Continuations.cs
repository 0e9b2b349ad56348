using System;
using System.Collections.Generic;
using System.Reflection;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// What waits for a task, directly or by way of WhenAll, WhenAny and ContinueWith. No public member tells.
    /// On a runtime without these private ones, awaits still keep their order, but other continuations come late.
    /// </summary>
    static class Continuations
    {
        const BindingFlags Private = BindingFlags.Instance | BindingFlags.NonPublic;

        static readonly FieldInfo ofTask = typeof(Task).GetField("m_continuationObject", Private);
        static readonly Type awaitInContext = Named("SynchronizationContextAwaitTaskContinuation");
        static readonly Type contextScheduler = Named("SynchronizationContextTaskScheduler");
        static readonly Type continueWith = Named("StandardTaskContinuation") ?? Named("ContinueWithTaskContinuation");
        static readonly FieldInfo itsTask = continueWith?.GetField("m_task", Private);
        static readonly FieldInfo itsOptions = continueWith?.GetField("m_options", Private);
        static readonly FieldInfo itsScheduler = continueWith?.GetField("m_taskScheduler", Private);
        static readonly bool known = ofTask != null && awaitInContext != null && itsTask != null && itsOptions != null && itsScheduler != null;

        /// <summary>Whether a thread blocks on the task, or an await or ContinueWith that has no context waits for it.</summary>
        public static bool AnyOutsideContext(Task task) => Any(task, found => found.GetType() != awaitInContext && !ContinuesInContext(found));

        /// <summary>Has each ContinueWith for a context run as the task ends, if that is in its context. It would otherwise be posted, behind newer answers.</summary>
        public static void KeepInPlace(Task task) => Any(task, found =>
        {
            if (ContinuesInContext(found))
                itsOptions.SetValue(found, (TaskContinuationOptions)itsOptions.GetValue(found) | TaskContinuationOptions.ExecuteSynchronously);
            return false;
        });

        // A synchronous one, such as WhenAny makes, runs wherever the task ends.
        static bool ContinuesInContext(object found) => found.GetType() == continueWith && (itsScheduler.GetValue(found).GetType() == contextScheduler
            || ((TaskContinuationOptions)itsOptions.GetValue(found) & TaskContinuationOptions.ExecuteSynchronously) != 0);

        static Type Named(string name) => typeof(Task).Assembly.GetType("System.Threading.Tasks." + name);

        static bool Any(Task task, Predicate<object> test) => known && task != null && AnyOf(ofTask.GetValue(task), test);

        static bool AnyOf(object found, Predicate<object> test)
        {
            if (found == null || found.GetType() == typeof(object)) return false; // the latter marks a task that has ended
            if (found is Task) return Any((Task)found, test);
            var several = found as IList<object>; // Mono has a list of its own
            if (several == null) return test(found) || found.GetType() == continueWith && Any((Task)itsTask.GetValue(found), test);
            lock (several) // as the task does
            {
                for (var i = 0; i < several.Count; i++)
                    if (AnyOf(several[i], test)) return true;
            }
            return false;
        }
    }
}
