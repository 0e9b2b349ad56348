using System.Linq;
using System.Reflection;
using System.Threading;

namespace Theseus.Internal
{
    /// <summary>Mono runs a captured ExecutionContext under a copy of the game's context. That has the same thread and queue, but is another object.</summary>
    static class Copies
    {
        const BindingFlags Own = BindingFlags.Instance | BindingFlags.Public | BindingFlags.NonPublic | BindingFlags.DeclaredOnly;

        /// <summary>No public member tells. So this makes a copy, and requires of the other context all that the copy has kept.</summary>
        public static bool IsCopy(SynchronizationContext other, SynchronizationContext of)
        {
            if (other == of || other?.GetType() != of.GetType()) return false;
            var copy = of.CreateCopy();
            if (copy == of || copy?.GetType() != of.GetType()) return false;
            var fields = Enumerable.Empty<FieldInfo>();
            for (var type = of.GetType(); type != typeof(SynchronizationContext); type = type.BaseType) fields = fields.Concat(type.GetFields(Own));
            // A counter, or a reference that is yet to be set, is equal in two copies only by chance.
            var lasting = fields.Where(field => field.IsInitOnly || !field.FieldType.IsValueType && field.GetValue(of) != null);
            var kept = lasting.Where(field => Equals(field.GetValue(copy), field.GetValue(of))).ToList();
            // If its copies share no object, such as a queue, then nothing shows whose thread the other is.
            var hasIdentity = !fields.Any() || kept.Any(field => !field.FieldType.IsValueType && field.FieldType != typeof(string) && field.GetValue(of) != null);
            return hasIdentity && kept.All(field => Equals(field.GetValue(other), field.GetValue(of)));
        }
    }
}
