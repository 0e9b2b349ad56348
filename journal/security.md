# Security

A headset is untrusted, servers are rented and replaced every few seconds, and nobody is there to
approve a newcomer. [docs/security.md](../docs/security.md) has the result.

## One folder for all servers, which signs nothing

- **The CA's key on each server**, so that it certifies itself: one stolen disk could then make
  certificates that last as long as the CA.
- **A signing service:** something that must be up for a replacement to join, in a system with no leader.
- **One certificate shared by all.** Chosen. Servers trust each other fully anyway, so separate
  identities would buy only single revocation. Addresses change too fast to be in a certificate, so
  all hold one fixed name, and the CA being the cluster's own is what counts.

Clients have no certificates at all, so theirs can't pass for a server's. The folder is one file,
so it can't be read half rotated. Its revision is in the certificate's serial number, which lets
`credentials check` ask any server with a bare handshake.

Re-reading files isn't enough: a thief's open link would outlive `retire`. Links check their peer's
certificate again whenever the keys change, say bye as an idle link does (no frame is lost), and are
cut after 2 s. With that check disabled, the mesh's test fails, as it should.

## Gossip is sealed outside memberlist

The plan was memberlist's keyring. But our envelope precedes its packet, and a server acts on the
envelope (it counts as hearing from the cluster, and can start a comparison of lists) before memberlist
sees anything. So the socket seals whole packets. It uses XChaCha20-Poly1305, 40 bytes a packet, since
AES-GCM's random nonces allow 2^32 packets a key, which a large cluster could send in months.

## Tokens and limits

Tokens are JWTs with EdDSA as the only algorithm, since the service that signs them may be in any
language. Limits count by subject, or a second connection would double them. They are for each server:
a count across the cluster would put a round trip on the main job. Rates allow debt, as a read's size
is known only afterwards. New pages and operator's verbs need the admin right unless they say otherwise.

An expired token gets a goodbye, not refusals. A goodbye already means that nothing unanswered was
applied, so clients resend everything under a new token without spending their allowance of retries.

## What it costs: about 15 to 20%, so the aim of under 15% is probably missed

crypto/tls makes a system call for each 16 KB record, and has no vectored write. `tlsconn` packs a batch
into full records and sends them in one call; its test counts the calls and bytes.

All runs were of `driftline --scale 0.1 --calm` for 10 s: six servers of two cores, 2,000 clients with a
token each, with and without `--secure` in turn. The machine had 32 cores and a load average of 46 to 133.
Server CPU in µs an operation; a star marks a run in which operations failed for lack of CPU.

| pair | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| 36,000 a second, before writes were made inline: plain | 148 | 176 | 106* | | 146 (profiled) |
| secured | 194 | 177 | 194 | 133* | 159 (profiled) |
| 22,000 a second, after: plain | 304 | 296 | 309 | 65* | 134* |
| secured | 412 | 313 | 335 | 197* | 160* |

The six pairs without a star cost 31, 1, 9, 36, 6 and 8% more: a median of 8% and a mean of 15%. That
spread settles nothing, since a starved server batches more and looks cheaper. A profile of one secured
run is steadier. About 16% of its samples were in TLS and the checks, system calls aside, which
is about 19% on top of the rest: 5.5 points of AES, 2 of copies, about 3 of rights and limits, and the
remainder in handling records. Both modes made a similar number of system calls (secured 10% more).
Not tried: skipping the copy for a batch of one record, worth at most one point.

Three later pairs at `80e7e53` (`targets/mix` at 15,000 a second, three pinned servers, a calmer machine) cost 291 and 313,
290 and 295, 295 and 283 µs: from 4% less to 8% more. But secured, p50 was 9 ms higher and p99 130 to 234 ms against 104 to 117.
The generator had only four cores and pays for TLS too, so that may be its delay, and a delayed server batches more. It is still not settled.

Ten smaller pairs were run side by side at a load average near 300. Nearly all collapsed, so they give
no figure. But eight secured runs overran a 45 or 50 s limit, and no plain one did. They lost 10 s or
more in the preload, when 1,000 clients first connect. Handshakes that outlast the client's first 1 s
timeout and start again are the suspect; that has not been shown.

TLS adds 22 bytes to each record, which the count of bytes between regions leaves out.

## Two suspicions that were left alone

**`/v1/members` is not metered.** Like a ping, it is answered from the server's own memory, and a refusal would cost about as much as the answer. Under a flood of it on 1,024 connections, no honest call failed. Such floods are [now paced](bugs/unmetered-requests.md).

**A write-only token may learn when an object was last written,** from how soon a Flush returns. It learns no value by that, and only for names that it may overwrite. Times are not secret from writers: a retried write is told the earliest time that would do.
