# A resumed HTTP upload replaced the value with its last part

**Fixed.** Lost data. Found by the outside review.

**How it showed.** `curl -C 8 -T mesh URL` sent two bytes with a `Content-Range`, got 204, and the object held only those. A chunked `PUT` in HTTP/1.0 stored an empty value.

**Cause.** `put` ignored every header but the two conditions.

**Fix.** [A write that can't be honoured is refused](../refusing.md). It costs nothing.

**Test.** `TestAWriteThatCannotBeHonouredChangesNothing`, in `internal/frontend/web`.
