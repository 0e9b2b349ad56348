# The hook for EC2 read only the first page of the Recycle Bin

**Fixed.** Lost data, by way of a false `forget`. Found by a tester, against a mock of EC2.

**How it showed.** A terminated instance's volume was on the second page of the Bin's listing, which has 500 at most to a page. The hook said `yes`, in three runs of three, though that disk could be restored.

**Cause.** The hook counted on `aws` to follow `NextToken`, as it does for most listings. Release 1.45.11 has no paginator for this one, and `--query` hid the token.

**Fix.** The hook turns paging off and follows the token itself, so it does the same with any release. An answer with no token field, or with the same token again, is an error.

**Not chosen.** `--volume-ids` would take one request. But we could not find what EC2 answers for a volume that is not in the Bin, and no error may pass for "gone".

**Test.** `TestTheHookForEC2`. It has met only mocks.
