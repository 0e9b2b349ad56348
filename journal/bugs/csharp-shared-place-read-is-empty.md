# In a named space, C# calls that shared a read of a place found it empty

**Fixed.** Wrong answer, in a change that was never released. Found by a tester of fixes.

**How it showed.** Six `GetPlaceAsync` calls at once, of a place with one object, found 1, 1, 0, 0, 0 and 1 objects.

**Cause.** Since [readers of a part share a wider read](overlapping-places-starve.md), each call's copy is filtered by its prefix. That had the space in it, and the state's names didn't. Every rule of shared reads used the default space, where the two are alike.

**Fix.** The filter takes the plain prefix.

**Test.** "A shared read of a place keeps its space" in `TestRules`, for all three clients.
