using System;
using System.Collections.Generic;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>
    /// The task of a call that was made in a context, such as a game's thread. Its answer takes one place in that context's queue.
    /// The task ends there, or an await that began afterwards would go ahead of earlier answers.
    /// It ends at once only for a thread that blocks on it, or a continuation that has left the context.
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
            if (Continuations.AnyOutsideContext(Task)) OnDemand.Scheduler.Run(Task, NoInlining.Context);
            else context.Post(self => ((Delivery<T>)self).End(), this);
        }

        void End()
        {
            Continuations.KeepInPlace(Task);
            OnDemand.Scheduler.Run(Task, context);
        }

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
