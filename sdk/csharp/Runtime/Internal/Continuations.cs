using System;
using System.Collections.Generic;
using System.Reflection;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// When a task ends, a ContinueWith for a context is posted behind all that the context has queued, and so behind later answers.
    /// This runs it at once instead, just as a Wait on it would. What was posted then finds that it has run.
    /// An await under a copy of the context would be posted too, so it is given the context itself.
    /// </summary>
    static class Continuations
    {
        const BindingFlags Hidden = BindingFlags.Instance | BindingFlags.NonPublic;

        // No public member lists a task's continuations. On a runtime without these fields, awaits keep their order, but a ContinueWith comes late.
        static readonly FieldInfo ofTask = typeof(Task).GetField("m_continuationObject", Hidden);
        static readonly Type continueWith = Named("StandardTaskContinuation") ?? Named("ContinueWithTaskContinuation");
        static readonly FieldInfo itsTask = continueWith?.GetField("m_task", Hidden), itsScheduler = continueWith?.GetField("m_taskScheduler", Hidden);
        static readonly Type contextScheduler = Named("SynchronizationContextTaskScheduler"), contextAwait = Named("SynchronizationContextAwaitTaskContinuation");
        static readonly FieldInfo schedulersContext = contextScheduler?.GetField("m_synchronizationContext", Hidden), awaitsContext = contextAwait?.GetField("m_syncContext", Hidden);

        // Wait itself would block if the scheduler were another context's, and would hide the continuation's exception from UnobservedTaskException.
        static readonly MethodInfo tryInline = typeof(TaskScheduler).GetMethod("TryExecuteTaskInline", Hidden);

        /// <summary>Must come before the task ends. Returns null for none, as is usual.</summary>
        public static List<Continuation> InContexts(Task task, SynchronizationContext context)
        {
            if (ofTask == null || itsTask == null || itsScheduler == null || tryInline == null) return null;
            List<Continuation> found = null;
            var one = ofTask.GetValue(task);
            var several = one as IEnumerable<object>; // in Mono it is no List
            if (several == null) AddIfInContext(one, context, ref found);
            else
                lock (several) // as the task does
                    foreach (var each in several) AddIfInContext(each, context, ref found);
            return found;
        }

        public static void RunIfInThisContext(Continuation continuation)
        {
            var current = SynchronizationContext.Current;
            var its = schedulersContext?.GetValue(continuation.Scheduler) as SynchronizationContext;
            if (current != null && Copies.IsCopy(its, current)) SynchronizationContext.SetSynchronizationContext(its);
            if (continuation.Task.Status == TaskStatus.WaitingToRun) tryInline.Invoke(continuation.Scheduler, new object[] { continuation.Task, true });
            SynchronizationContext.SetSynchronizationContext(current);
        }

        static void AddIfInContext(object waiter, SynchronizationContext context, ref List<Continuation> found)
        {
            if (waiter != null && waiter.GetType() == contextAwait && Copies.IsCopy(awaitsContext?.GetValue(waiter) as SynchronizationContext, context)) awaitsContext.SetValue(waiter, context);
            if (waiter?.GetType() != continueWith) return;
            var continuation = new Continuation { Task = (Task)itsTask.GetValue(waiter), Scheduler = itsScheduler.GetValue(waiter) };
            if (continuation.Task != null && continuation.Scheduler.GetType() == contextScheduler) (found = found ?? new List<Continuation>()).Add(continuation);
        }

        static Type Named(string name) => typeof(Task).Assembly.GetType("System.Threading.Tasks." + name);

        internal struct Continuation
        {
            public Task Task;
            public object Scheduler;
        }
    }
}
