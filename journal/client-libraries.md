# Libraries in the TypeScript and C# clients

**The problem.** Three things were written by hand that libraries exist for: both clients' protobuf codecs, and C#'s check of an ECDSA signature.
Only tests against servers kept the codecs in step with `client.proto`. The reasons on record were old, and partly unmeasured.

Times are the best of three loops, in two runs on a busy machine, so a third either way is noise. A put has 32 bytes and a retry, and a page has 1,000 names.

## TypeScript's codec is now generated

| Node 20 | the codec alone, minified; gzipped | encode a put, µs | decode a get, µs | decode a page, µs |
| --- | --- | --- | --- | --- |
| by hand | 17 KB; 5.7 | 8.3, 9.3 | 2.1, 2.2 | 266, 308 |
| protobuf-es | 73 KB; 21.0 | 6.7, 8.7 | 17, 20 | 180, 270 |
| ts-proto, both directions of every message | 43 KB; 8.2 | 4.2, 4.2 | 2.2, 2.2 | 196, 202 |
| **ts-proto, with the client's conversions and framing** | | 5.7, 8.3 | 2.3, 2.4 | 172, 201 |

The middle rows have no framing, and the least of conversions. Garbage is about as it was: 2.0 KB of heap for a put, and 3.1 KB for a get, from 3.7. With protobuf-es a get made 10.7 KB.

*The wrong guess* was that "generated code needs a runtime several times the size of this whole client". ts-proto uses the very reader and writer that we already shipped.
With only the halves that a client needs, the bundle went from 118 to 134 KB, or from 41.6 to 44.4 KB gzipped. `wire.ts` keeps the conversions, and has no field numbers.
Converting with object spreads took a put to 14 µs, so the two hot conversions name their fields. Pages are quicker because names now share one `TextDecoder`.

The two circles of imports were of types alone, which `eslint-plugin-import` ignores by design. `dpdm` doesn't, so the linter runs that.

## C#'s codec stays

| Mono 6.8 | assemblies | encode a put | decode a get |
| --- | --- | --- | --- |
| by hand | part of the client's 228 KB | 1.2 to 1.4 µs, 152 bytes | 0.5 µs, 304 bytes |
| Google.Protobuf 3.21.12, built from its source | 487 KB more, and `System.Memory` and `Unsafe` | 1.0 to 1.1 µs, 448 bytes | 1.1 to 1.2 µs, 904 bytes |

It works on Mono, and its speed doesn't matter. But it makes three times the garbage, against a promise of under 1 KB for a whole call. And it is published on NuGet, which
a Unity package can't depend on. We would have to ship its assemblies, which clash with any other copy in a game.

`TestCSharpCodec` now sets each field of a response by itself, and requires that it reach the member of its name and no other. It also decodes requests that between them have every field
that the client sends, and compares the enums. It found no mistake, and it caught a wrong number planted in each direction.

## `P256.cs` stays

| on Mono 6.8, with an ECDSA authority | result |
| --- | --- |
| `ECDsa.Create`, `ECDsaCng`, `GetECDsaPublicKey` | `NotImplementedException` |
| `X509Chain.Build`, `PublicKey.Key` | `NotSupportedException` |
| `MonoTlsSettings.TrustAnchors` | **works,** which we had not known |
| Bouncy Castle | works, but is 2.8 MB, and on NuGet ([before](clients.md#the-c-client)) |

We meant to use the third, and a prototype accepted the right authority and refused a forged one. Two things stopped that.

- **It trusts the machine's roots too.** With another authority in the user's store, a certificate from that one passed with no error. The setting that would exclude those is internal.
  A callback could look at the root of the chain that was built. But Unity has a TLS provider of its own, and of two versions of its source that we read, only one hands back such a chain.
  *Our first test missed this,* because both authorities had the same name, so the anchor hid the other.
- **It is not in .NET Standard,** Unity's default. It would be reached by reflection, into an assembly that IL2CPP strips.

So the path of trust would rest on behaviour that differs by platform, and Unity, the one that matters, can't be run here. Sixty lines of arithmetic on public data behave alike everywhere.
Microsoft's .NET has `ECDsa`, but a second path for it would remove nothing. When Unity has it too, delete `P256.cs`.

`TestCSharpSignatures` now compares it with Go's ECDSA on 440 signatures. Those include equal, opposite and infinite points, and values out of range. It caught both bugs that we planted.
