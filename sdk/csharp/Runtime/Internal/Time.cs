using System;
using System.Diagnostics;
using System.Security.Cryptography;
using System.Threading;
using System.Threading.Tasks;

namespace Theseus.Internal
{
    /// <summary>Clocks and waits. All times are in milliseconds.</summary>
    static class Time
    {
        static readonly Stopwatch monotonic = Stopwatch.StartNew();
        static readonly Random random = new Random(Guid.NewGuid().GetHashCode());
        static readonly RandomNumberGenerator secure = RandomNumberGenerator.Create();

        public static double Now => monotonic.Elapsed.TotalMilliseconds;

        /// <summary>Unlike Now, this runs on while a device sleeps.</summary>
        public static double Wall => DateTime.UtcNow.Ticks / (double)TimeSpan.TicksPerMillisecond;

        /// <summary>Doubles first n times, up to limit.</summary>
        public static double Backoff(double first, int n, double limit) => Math.Min(first * (1 << Math.Min(n, 16)), limit);

        /// <summary>A random time up to most.</summary>
        public static double Jitter(double most)
        {
            lock (random) return random.NextDouble() * most;
        }

        public static byte[] RandomBytes(int count)
        {
            var bytes = new byte[count];
            lock (secure) secure.GetBytes(bytes);
            return bytes;
        }

        /// <summary>The error of a call that has changed nothing.</summary>
        public static Exception GaveUp(string trouble, CancellationToken cancel)
        {
            if (cancel.IsCancellationRequested) return new OperationCanceledException(cancel);
            return new TheseusException(Error.Unavailable, string.IsNullOrEmpty(trouble) ? "no answer came in time" : trouble);
        }

        /// <summary>Ends early, without an error, when stop is set.</summary>
        public static Task Sleep(double ms, CancellationToken stop) =>
            Task.Delay((int)Math.Ceiling(Math.Max(ms, 0)), stop).ContinueWith(_ => { }, TaskScheduler.Default);

        /// <summary>Waits for a task, or for stop. Returns whether the task has ended.</summary>
        public static async Task<bool> Within(Task task, CancellationToken stop)
        {
            if (task.IsCompleted) return true;
            var stopped = Promise<bool>();
            using (stop.Register(() => stopped.TrySetResult(true))) await Task.WhenAny(task, stopped.Task);
            return task.IsCompleted;
        }

        /// <summary>Completing this never runs a waiter in the middle of the caller's step.</summary>
        public static TaskCompletionSource<T> Promise<T>() => new TaskCompletionSource<T>(TaskCreationOptions.RunContinuationsAsynchronously);

        /// <summary>Lets a task run on with nobody waiting for it.</summary>
        public static void Detach(this Task task) =>
            task.ContinueWith(t => t.Exception, CancellationToken.None, TaskContinuationOptions.OnlyOnFaulted, TaskScheduler.Default);
    }

    /// <summary>Wakes those who are waiting for something to change.</summary>
    sealed class Bell
    {
        TaskCompletionSource<bool> next;

        public void Ring()
        {
            next?.SetResult(true);
            next = null;
        }

        public Task Wait(CancellationToken stop) => Time.Within((next = next ?? Time.Promise<bool>()).Task, stop);

        public async Task Wait(double ms, CancellationToken stop)
        {
            using (var deadline = new Deadline(ms, stop)) await Wait(deadline.Token);
        }
    }

    /// <summary>A time limit, together with the caller's cancellation.</summary>
    sealed class Deadline : IDisposable
    {
        readonly CancellationTokenSource source;
        readonly CancellationToken cancel;
        readonly double at;

        public Deadline(double ms, CancellationToken cancel)
        {
            this.cancel = cancel;
            at = Time.Now + ms;
            source = CancellationTokenSource.CreateLinkedTokenSource(cancel);
            Token = source.Token;
            source.CancelAfter((int)Math.Ceiling(Math.Min(Math.Max(ms, 0), int.MaxValue)));
        }

        public CancellationToken Token { get; }
        public double LeftMs => at - Time.Now;
        public bool Over => Token.IsCancellationRequested;

        public Exception GaveUp(string trouble) => Time.GaveUp(trouble, cancel);

        public void Dispose() => source.Dispose();
    }
}
