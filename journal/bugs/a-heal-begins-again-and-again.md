# A heal began again and again

**Found by.** A model, in a [trial on separate machines](../where-the-time-goes.md#fourth-table-a-site-of-23-again) of commit c20c74fa. No release had it.

**How it showed.** A site of 23 needed 77 s for 1,429 MB over 1 Gbit/s, against a promise of 60. The median machine received 3,101 MB. All servers but two began a fetch 8 to 19 times.

**Cause.** [`ChainPlace`](../a-heal-in-one-mount.md) makes a server give way once it has lost a tenth of the files on the server before it.

1. The chain's first server received about 110 MB a second from the WAN, and passed on about 70. So the second one fell behind, though its host stole under 10%. The rule cannot tell a slow receiver from a slow sender.
2. After 8 s that server gave way, which ended the fetches of the 21 behind it. It did not join the chain's end. It asked another server of the far site, whose layers were other files.
3. The others followed it, and began from nothing. Two fetches now shared the WAN, at 65 MB a second each.
4. Six more servers gave way in the next 45 s. The offers that went round grew to four, and each change of offer lost what had been fetched.

The two first servers mounted after 38 and 42 s, and twenty others after 74. Meanwhile both were also taken for servers that lose packets.

**Why the rig did not show it.** We guess that its first server passes bytes on as fast as it gets them. That was not checked.

**Fix.** The rule was taken out, with its message. That has not run on real machines, and [a slow server holds up its chain](a-slow-server-holds-up-its-chain.md) again.

**What another try would need.** A server that gives way, and those behind it, must stay with the offer that the site's first server has. And a server should give way only if its sender had to wait for it.
Without the rule, a heal of 2,200 MB took 52 s on such machines, although one of them was slow. No test shows this fault.
