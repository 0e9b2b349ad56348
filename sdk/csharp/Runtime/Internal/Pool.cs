using System.Collections.Generic;

namespace Theseus.Internal
{
    /// <summary>Keeps a few objects for reuse, so that a stream of puts makes no more garbage than single ones do.</summary>
    sealed class Pool<T> where T : new()
    {
        const int MaxSpare = 64;

        readonly Stack<T> spare = new Stack<T>();

        public T Take() => spare.Count > 0 ? spare.Pop() : new T();

        /// <summary>Nothing may use the item afterwards, and it must be as good as new.</summary>
        public void Give(T item)
        {
            if (spare.Count < MaxSpare) spare.Push(item);
        }
    }
}
