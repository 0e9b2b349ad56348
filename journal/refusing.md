# What a frontend can't honour, it refuses

**The problem.** HTTP and Redis both let a server ignore what it doesn't understand, and their libraries do so in silence. In a store, a part of a request that is dropped
makes another request: a listing of everything, a write with no condition, or a write to somebody else's key.

**The rule.** A parameter, header or option is honoured, or the request is refused and nothing is applied. Every one was gone through.

| HTTP | now |
| --- | --- |
| a query that doesn't parse; a parameter that is unknown, misplaced or repeated | 400, for objects, listings, places and watches. That also catches a name with a bare `?` |
| on a write: `Content-Range`, `Range`, conditions on a date, digests, `Idempotency-Key`, a method override, `Theseus-TTL` | 400 |
| `Content-Encoding` on a write, which readers would never be told of | 415 |
| a `PUT` in HTTP/1.0 with no length, whose body net/http drops | 411 |
| `If-Match` on a read | honoured for one object, and otherwise 400 |
| `Range` and dates on a read; `Content-Type` on a write; a body on a `GET` or `DELETE` | still ignored. The answer is the whole current value and says so, a value is raw bytes, and HTTP gives such a body no meaning |

Headers can't be refused merely for being unknown, as proxies add their own. So `web/refusals.go` lists those that have a meaning.

| Redis | now |
| --- | --- |
| `SELECT` of another database, in a `MULTI` or before `AUTH` too | refused, and so are commands on keys until `SELECT 0` |
| escapes, single quotes and tabs in an inline command | as in Redis |
| `CLIENT REPLY`, after whose refusal the client would pair replies with the wrong commands | refused, and the connection ends |
| unknown options of `HELLO`; `notify-keyspace-events` with none of the events that we send | refused |
| options of `SET`, `GETEX`, `EXPIRE`, `DELEX` and `SCAN` | were honoured or refused already |

**A request that is cut short** is applied on no port. Native frames and Redis's arrays have lengths, an inline command needs its newline, and net/http reports a short body.
`TestARequestThatIsCutAnywhereIsNotApplied` and `TestACommandThatIsCutAnywhereIsNotApplied` cut at every byte. Only [WebSocket](bugs/loop-websocket-cut.md) was wrong.

**The cost.** A client that adds a parameter to get past caches is refused. It needs none, since no answer may be reused unchecked.
