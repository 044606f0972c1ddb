# The first few of many

## The problem
`bench wide` had only the searches that we had thought of. Its `CLIENTS` part sends what sssd, nslcd, Keycloak, address books and
browsers send. Many of those want 20 results out of thousands, and we read a whole index range, and sorted it by ID, before giving one.
The figures are milliseconds through LDAP at 1M entries, from single runs on 4 reserved cores of a busy machine. Repeats differ by a third.

| | OpenLDAP | 0.2.0 | Scan first (174cfcc9) | Keys first (9132a070) | On the network thread (5c050a00) |
|---|---|---|---|---|---|
| 50 of `(uid=*)` | 0.50, 0.56 | 1.9 | 1.1 | 0.61 | 0.36 |
| 20 of `(cn=m*)` | 0.80 to 1.0 | 8.7 | 2.0 | 0.78 | 0.55 |
| 20 of four prefixes in an OR | 2.3 to 3.2 | 7.9 | 5.3 | 0.85 | 0.54 |
| 20 of `(serialNumber=*)` | about 900 | 54 | 166 | 0.56 | 0.30 |
| 50 children of a site | 0.51, 0.52 | 0.64 | 0.55 | 0.62 | 0.39 |

**Scan first** was the textbook answer: scan until that has wasted what the plan would cost. It depends on where the matches lie. Devices
have the last IDs, so it tripled that search, and it broke a test's bound on entries read.

**Keys first** takes the range's own first keys, which nearly all match. They come out of ID order, but the cursor already had a set of
parents that were given ahead of their turn, and they join it. Nothing is read twice, and the bound holds again.

That still lost to OpenLDAP, and the profile showed the same 65 keys read twice, on either side of a hand-off to the search pool. The quick
plan's keys are now the search's `Head`, and are sent from the network thread, which was already allowed 64 entries.

## At 10M entries
With a 2 GB cache, more than half of the entries come from the files, which showed what 1M had hidden:

| | Before | In steps, by misses (3935ddff) | In steps, by time (6ef2d0b1) | Once (843c1ac1, chosen) |
|---|---|---|---|---|
| 1,000 of a class, in a group of 250,000 by the in-chain rule | 1,927 | 97 | 95, 123 | 18 |
| Two names, and in the top department by that rule | 6,990 | 203 | 314, 331 | 57 |
| 1,000 of a class, modified since long ago | 152 | 12 | 17, 22 | 7.6 |
| `(&(sn=…)(givenName=M*))` | 86 | 938 | 268, 302 | 146 |

The in-chain rule read each member's record to learn whether it is a group. One seek in the members' index now passes any run of people.

A dear term was also read in full when the cheap ones had left candidates that nearly all match. So hedging came back, for what follows the head.
Raising the plan's limit in steps, each paid for by waste, is within a constant factor of the best choice, but the factor fell on the most ordinary of
these searches. Counting waste in entries was worse still, because a miss in the files costs twenty in the cache. Now the cheap terms may waste 4 ms, and then
the dear plan is made once. The last row's 146 was taken on a server that had just started, and its 86 was not; we did not separate that from the hedge.

Batches are split among threads by time too, since 256 uncached entries, or 256 groups, had been one thread's work.

## Scans read the cache
The earlier note dismissed this as helping only a directory that fits. That is the only case in which OpenLDAP won. A slice takes
consecutive IDs from the cache and goes to the files at the first absent one. The gain was smaller than we guessed, 786 to between 600 and 824 ms, because a
look-up is two misses of the processor's caches and the filter's own cost stays.

## Still slower than OpenLDAP
| | Ratchet | OpenLDAP | Why |
|---|---|---|---|
| All groups with their 1.6M members, for the first time | 1,666, 1,928, 2,769 (2,597 and 3,021 before) | 600 to 705 | A member is a reference. Listing them on the scan's threads gave 31 to 23 s at 10M, and no sure gain here. A repeat takes 800. |
| 20 of two infixes in an OR | 0.80 to 1.5 | 0.62, 0.64 | A substring list is matched 65,536 IDs at a time, however few are wanted. |

Left alone: a class with over 4,096 entries, sought under a large base that has none, walks the base (3.5 s for 570,000). Learning the class's
size first would slow every listing, which is the usual reason to name a class. `(cn:caseExactMatch:=…)` uses no index. A bare
`(modifyTimestamp>=…)` that matches all 10M takes 0.7 s to begin, probably because an import's keys compress so well that the estimate lets 2M be read.
