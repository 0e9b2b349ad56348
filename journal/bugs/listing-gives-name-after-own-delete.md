# A listing gave a name after its client's delete had returned

**Fixed.** Wrong answer. Found by a tester of the fixes for clients.

**How it showed.** With no fault. Go's `ListPage` returned a name whose delete, by the same client, had returned while the page was waiting to read another name.
TypeScript's `list` did so 5 times of 5 if its read of the name and a later delete went out in one merged request. C# has no listing.

**Cause.** Both checked a name against the client's record, then waited, and gave it without looking again.

**Fix.** The latest that the client has shown of the name decides. In Go, a page's names stay in a `draft` that hears of every call. One that has been shown absent is read once more, since a delete's answer may be very late, and left out if it is gone.
In TypeScript, the listing follows the name that it is reading, and gives it in a task of its own.

**Cost.** One read for each name that its own client deletes while a page is put together.

**Tests.** `TestAPageLeavesOutANameThatItsClientDeletesWhileItWaits`, and in TypeScript "a listing leaves out a name whose delete is answered together with its read".
