# A doubled slash before `/v1/objects/` led to another object

**Fixed.** Wrong answer. Found by a tester of the fixes.

**How it showed.** With no fault, to a program whose base URL ends in a slash and whose HTTP library follows redirects, as `fetch` does.
A `PUT` to `//v1/objects/a//b` got 204, and had written `a/b`. One to `//v1/objects/caf%C3%A9` had written the name `caf%C3%A9`, not `café`.

**Cause.** Requests for objects avoid Go's `ServeMux`, but only by their exact prefix. These missed it. The mux cleaned the whole path, name and all, escaped it once more, and answered 307.

**Fix.** Any other path that has `/objects/` or `/places/` in it is refused with 400.

**Cost.** Such a program is now refused for plain names too, which the redirect left alone. The error says what to mend.

**Test.** `TestAnUncleanPathToANameIsRefused`.
