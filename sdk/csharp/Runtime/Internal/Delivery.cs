using System;
using System.Collections.Generic;
using System.Reflection;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// The task of a call that was made in a context, such as a game's thread. Its answer takes one place in that context's queue.
    /// If anything but an await in a context waits for the task, it ends at once, and that is posted.
    /// Otherwise its end is, or an await that began afterwards would go ahead of earlier answers.
    /// </summary>
    sealed class Delivery<T>
    {
        readonly Task<T> answer;
        readonly SynchronizationContext context;
        readonly CancellationTokenSource cancelled; // the caller's own token would cancel the task even if the call had succeeded

        public Delivery(Task<T> answer, SynchronizationContext context, bool cancellable)
        {
            this.answer = answer;
            this.context = context;
            cancelled = cancellable ? new CancellationTokenSource() : null;
            Task = new Task<T>(self => ((Delivery<T>)self).Take(), this, cancelled?.Token ?? CancellationToken.None, TaskCreationOptions.HideScheduler);
            Task.Start(OnDemand.Scheduler);
        }

        public Task<T> Task { get; }

        /// <summary>Is called once the answer is there.</summary>
        public void Post()
        {
            if (OnDemand.HasOtherContinuation(Task)) OnDemand.Scheduler.Run(Task, NoInlining.Context);
            else context.Post(self => ((Delivery<T>)self).End(), this);
        }

        void End() => OnDemand.Scheduler.Run(Task, context);

        T Take()
        {
            try
            {
                return answer.GetAwaiter().GetResult();
            }
            catch (OperationCanceledException) when (cancelled != null)
            {
                cancelled.Cancel();
                throw new OperationCanceledException(cancelled.Token);
            }
        }
    }

    /// <summary>Runs a task only when told to, or on a thread that blocks on it. So a blocked context doesn't wait for itself.</summary>
    sealed class OnDemand : TaskScheduler
    {
        public static readonly OnDemand Scheduler = new OnDemand();

        // No public member tells. On a runtime without this field, awaits still keep their order, but other continuations come late.
        static readonly FieldInfo continuations = typeof(Task).GetField("m_continuationObject", BindingFlags.Instance | BindingFlags.NonPublic);
        static readonly Type awaitInContext = typeof(Task).Assembly.GetType("System.Threading.Tasks.SynchronizationContextAwaitTaskContinuation");

        /// <summary>Whether the task has a continuation other than an await in a context.</summary>
        public static bool HasOtherContinuation(Task task)
        {
            var found = continuations?.GetValue(task);
            var several = found as List<object>;
            if (several == null) return IsOther(found);
            lock (several) return several.Exists(IsOther); // as the task does
        }

        static bool IsOther(object continuation) => continuation != null && continuation.GetType() != awaitInContext;

        /// <summary>What awaits the task in that context goes on at once. Anything else is posted.</summary>
        public bool Run(Task task, SynchronizationContext context)
        {
            var current = SynchronizationContext.Current;
            SynchronizationContext.SetSynchronizationContext(context);
            var ran = TryExecuteTask(task);
            SynchronizationContext.SetSynchronizationContext(current);
            return ran;
        }

        protected override void QueueTask(Task task) { }

        protected override bool TryExecuteTaskInline(Task task, bool wasQueued) => Run(task, NoInlining.Context);

        protected override IEnumerable<Task> GetScheduledTasks() => null;
    }
}
