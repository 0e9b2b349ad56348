# The TypeScript client

It follows the Go client rule for rule. These are the places where it had to choose.

**Size.** A headset downloads it, so it uses only the reader and writer of `@bufbuild/protobuf`, and
maps the fields by hand. The bundle is 35 KB, 13 KB compressed. The price is that a new field must be
added twice; the tests against real servers are what keeps the two in step. The codec [is now generated](client-libraries.md).

**A watch that may have been overtaken subscribes again.** The first version dropped such an event and
waited for the next. On paper that starves a client that keeps writing what it watches, since each event
can arrive just after its next write has been answered. It also needed a second rule for objects with no
version. A new subscription begins with a fresh read, which settles both.

**A write on a quiet connection pings first.** A headset wakes with a socket that looks open and is
dead. A write sent there can only end as unknown. After five quiet seconds, a write therefore costs one
more round trip to the nearest server. Quiet is measured on the wall clock, as a browser's monotonic
clock may stop during sleep. A process frozen while all six servers were replaced wrote without a
failure, and made three attempts to connect in its whole life.

**Browsers can't list a DNS name's addresses, or trust a cluster's own authority.** So the target may be
a function, and `route` can keep a client behind a load balancer.

## Can the tests fail?

| planted bug | caught by |
| --- | --- |
| resending a write after a broken connection | the scripted server |
| a watch that ignores what other calls saw | the scripted server only: one run of churn, about 4,000 operations, didn't catch it |
| one cached read in twenty not asking the cluster | `theseus check`, on the churn history |

Two mistakes were the tests' own. With 64 shards, a whole drain came and went without the dashboard
showing it, so the pages' test uses the default 2,048. It then waited for `\d+ shards`, and the page
says "2,048".
