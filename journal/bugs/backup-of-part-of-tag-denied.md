# A token's backup of a prefix that ends inside a tag was denied

**Fixed.** Failed calls. Found by the tester of the operator's tools.

**How it showed.** In a space with transactions, `backup --prefix 'cart:{acme-'` exited 5, though the token could read all of `cart:`. It had worked at `a7246072`. `SnapshotPlace` with such a prefix was denied too.

**Cause.** Since then, a token may read a page only of a place that can have a name under the page's prefix. `Range.Meets` tried one such name, the prefix followed by the tag. If the prefix has already opened a tag, that name is in another place.

**Fix.** It also tries the tag in the place of the prefix's own. Each example must start with the prefix and be in the place.

**Test.** `TestARangeMeetsThePlacesThatCanHaveItsNames`.
