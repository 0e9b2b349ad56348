# One `fetch` of an add counts twice on a connection that was opened ahead

**Fixed.** Wrong answer. Found by an outside tester.

**How it showed.** Pages with `<link rel="preconnect">` added through a TCP balancer while servers were killed. No call failed, and the counters were 7 to 10 too high, in 4 runs of 4.

**Cause.** Chromium counts an idle connection that was never used as reused, and so sends the request again. [The earlier fix](browser-add-counts-twice.md) closed only used ones.

**Fix.** [Every write of a browser has an id](../http-write-ids.md), from a redirect or from its `Idempotency-Key`. Browsers keep their connections again.
With the same pages and six kills, 1,211 adds were acknowledged, none was unknown, and the counters made 1,211.

**What we got wrong.** The earlier fix tried to stop the resending, which only the browser controls. It had turned the redirect down for its round trips, which are no more than the handshakes that it added.

**Tests.** `TestFetch` in `sdk/typescript` loses an add's answer to a real Chromium. `TestHTTPWritesWithAnIDTakeEffectOnce` repeats each kind of write at other servers, and after all have been replaced.
