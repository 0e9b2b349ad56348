# After a firewall had rejected their traffic, servers never met again

**Fixed.** Crash or hang. Found by the outside review.

**How it showed.** The only server in `--join` had been replaced, and a firewall rejected all traffic for 12 s. Afterwards every shard stayed without a majority.

**Cause.** A server that hears nobody takes itself for a sleeper, and gives up an address at its first refusal, so as not to flood retired servers. Here every server did so.

**Fix.** A server never stops looking for a member of a shard that has no majority. It tries each such address every 10 s, whatever it answered before, and however long ago it was lost.

**Cost.** A sleeper that takes over 10 s to find the cluster may make more than two attempts on a retired server: one more in every 10 s. It can't tell that server from one behind a firewall.

**Test.** `TestServersMeetAgainAfterAFirewallRejectedThem`, with a real firewall.
