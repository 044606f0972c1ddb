# What the fixes of 0.5.0 cost in speed

Release 0.4.0 (`f2036d9`) and commit `8a0e04f` were run alternately, three times each, on an idle 32-core machine. Each run made a lab of three servers with 20,000 entries, with no start-up caches, and ran
`bench speed SEARCH SIGN_IN WRITES` for 6 s a case after 5 s of warm-up. The figures are thousands a second, in the order of the runs.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Searches | 152, 182, 192 | 173, 192, 195 |
| Sign-ins with `{SSHA}` | 94, 104, 108 | 96, 105, 106 |
| Writes | 29, 36, 44 | 20, 20, 20 |

Writes are slower by a third to a half. The three runs agree within 2%, and used less processor time than 0.4.0's, which points to a wait and not to more work. It was not traced, since the hospital needs 3,000.

The same comparison with commit `ff38241`, which has the later fixes too, showed no clear further cost.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Searches | 152, 182, 190 | 181, 174, 199 |
| Sign-ins with `{SSHA}` | 89, 99, 94 | 97, 97, 113 |
| Writes | 26, 39, 31 | 18, 20, 20 |

A third comparison, with commit `c069d87`, ran on a host that was busy with other work, and less so from run to run. It is too noisy to show a cost, or to rule out a small one.

| | 0.4.0 | 0.5.0 |
|---|---|---|
| Searches | 107, 128, 163 | 105, 105, 160 |
| Sign-ins with `{SSHA}` | 50, 65, 83 | 48, 55, 83 |
| Writes | 13, 18, 21 | 16, 18, 19 |

## The other costs of those fixes

These are as they stood in release 0.5.0.

- An Argon2id hash takes about twice the processor time, without the patch to libsodium.
- In a site of two, a frozen server holds up the other's reads once, for 0.4 to 0.9 s. If most of a site is late, each write waits for up to 500 ms.
- Refusing a wrong password can wait up to 3 s for the next site, where it waited 0.5 s.
- On a slow WAN a write may queue for up to 60 s. Until it is acknowledged, some servers of its site may show it and others not.
- With `when-cut-off = refuse`, a write takes one more local round trip.
- Each server dials the expired clones of its site, at most about 33 a second. While there is one, a busy attribute keeps up to 2 MiB of removed values.
- In a site of two, a server that is reverted within a minute of its mate's death waits for that mate, or for an operator. That time was 3 s.
- Readers of a group with over 20,000 members that name no entry take turns, one for each 512 MB of heap. Writes can wait for them.
- A server that is frozen just as another of its site opens holds up that one's reads for about 0.4 s.
- One value takes at most 1,000 writes a second. With skewed clocks a write can wait for up to 450 ms.
- A read of members, `memberOf` or `manager` waits for a batch of changes that concerns it.
- If no copy holds the damaged end of a journal, the server waits for its witnesses.
- Showing a DN value reads the entry that it names. After a unit is renamed, polls and the feed send every entry with a DN value again.
- After a stall of 250 ms, waiting writes take one more WAN round trip, and get unavailable (52) if another server wrote the same attribute meanwhile.
- Servers compare their clocks every 2 s, with four small messages on each link.
- A change with over 32,768 parts empties its server's cache.
- Under read rules, a count of subordinates reads the children. After a lockout, an idle pooled connection fails two requests.
- `recover` writes a large group in steps of 65,536 members, so a client can see a part of them.
- Tombstones stay for up to a second `tombstone-lifetime` while any server is away.
