# Linking sites by distance

## The problem

Every site linked to the oldest one. With two regions, 6 ms inside each and 80 ms between them, the far sites waited 84 ms for each write, and the long line carried seven streams.
A site's next choice of parent was another server of the same site, so the loss of the hub cost several dials of 700 ms each.

## The tree

| Option | Finding |
|---|---|
| Each site picks the nearest older site by itself | It needs no record, and a prototype that was told the distances gave 8 ms. But it cannot honour forbidden links: two old branches that may link only to a young hub have no older site to pick. Not built. |
| A minimum spanning tree | Not built. Where all lines are about equal, noise makes it a long chain, and a change takes a hop for each. |
| Shortest paths from the oldest site | Not built. Each far site's shortest path is its own stream over the long line. |
| **Prim's algorithm, with a third of the parent's distance from the root added** | Built. Equal lines give a star, and two regions give two stars and one link. |

Each site's first member times the others and publishes a `RoundTrips` record. `SiteMap` is a function of those records, so there is still no election.
The order in which the algorithm takes the sites replaces their age. A site may hang from any earlier one, the cheapest first, so whatever fails, the choices make no circle.
Two servers that hold different records can choose each other for a moment. They then exchange journals, and agree.

## Against flapping

- A visit takes the least of five echoes, and a figure is the least of five visits.
- A published figure is replaced only by one that differs by a quarter and by 3 ms. All under 5 ms count as 5.
- A line counts as measured only when both ends have published it, or one end is the root. Otherwise all sites would move to the first that publishes, and then back.
- Each rise of a figure doubles the visits that its next rise needs. A line that is slow only while it carries the stream would otherwise swing for ever.

The first version kept the least of ten minutes. On real servers we added the delays after the lab had started, and the sites went on believing in 1 ms. So a different result now brings the next visit after 15 s.

## Losing a site

A WAN link now has two standbys: the next server of the same site, and the first of the next site. Both are listed as remote witnesses in advance.
A server whose parent is gone takes a ready standby at once, and no longer waits for dials to better ones. The price is that a reverted site asks one more server.

## What operators say

`site-links`, `room` and `storage` are settings, carried in each server's entry. A replicated object with its own command would spare a restart of one server, but needs rules for conflicts and for restores.

- **A forbidden link that nothing can replace is used**, with a warning. Otherwise one typing error would part the directory for good.
- **Sites on one array** each get a link to a third site. Relaying confirmations through the twin would save a stream, but a reverted site would then have to ask its twin's remote witnesses too.
  If all sites share an array they still wait for each other, since that protects against all but the array.
- **Rooms.** Either witness can confirm a write, so both must be in other rooms. The ring takes one server of each room in turn. Otherwise a whole room would lean on the same two servers.
- A site of one or two servers takes its outside witnesses from sites at most twice as far as the nearest.

## Going round a lost site

A site falls back only on those that come before it in the order. With forbidden links there may be none. In a simulated ring of six sites, the loss of either of two sites out of four tried left two groups.
Each saved in two sites, so no detour began, and only the random spare pulls joined them.

| Option | Finding |
|---|---|
| Keep following a spare link that has found a gap | Not built. It takes tens of seconds to find one, and nothing says when to let go. |
| Pass the root's name down the tree, and bridge two parents with different roots | Not built. It needs a new message, and several sites may bridge at once. |
| **Publish the lost lines as down** | Built. The map then makes one tree again, with no new record. |

The site that publishes goes by its own record at once, so it needs nobody's agreement. Only a site with a forbidden link does this, and only while it hears some other site. Otherwise every cut would move the tree twice.

On 12 real servers in such a ring (one run), the streams took the allowed links and avoided the dear one. The root site was then frozen. The next write was saved in 0.2 s, and shown beyond the gap after 3.2 s.
The old tree was back within 30 s of the thaw. On nine more, two sites on one array each linked to the third. They were reverted together, and opened after 4.4 s with all of 100 writes.

## Crossings

Three things sent changes over the WAN a second time.

| Cause | Now |
|---|---|
| A question to a voter is a pull, and a pull repeats all that is in flight in the tree. Each claim of ID pools asks five voters twice. | While nobody waits and changes are flowing, the poll lets the tree deliver: for 0.5 s before it asks, and for up to 4 s after. A server with under half of its reserve asks at once. |
| Each server asked the voters about a trim every minute. | Every 18 minutes, and as patiently. |
| A site of two servers streamed to and from a second witness in another site, for each of them. | That witness gets a stream only while the mate does not serve. |

A heal added [two more causes](bugs/backlog-crossed-twice-at-a-heal.md).

## Figures

Simulated, with 320 servers in 14 sites and two regions, at 3,000 writes a second (`simulate scale steady --regions 2 --wan-ms 80 --seconds 2`):
a write is saved in 12 ms (p99 21), is shown everywhere at a p99 of 101 ms, and crosses the WAN 13.00 times for 13 links.

| Crossings for each link, simulated | Without | With |
|---|---|---|
| Patient polls: 15 servers in 5 sites, small pools, 2,000 writes a second | 1.21 | 1.00 |
| No stream to a spare witness: 10 servers in 5 sites, 500 writes a second | 2.64 | 1.00 |

With 42 servers in 14 sites, the 2 s after a gateway's fault gave 1.00 for a kill, 1.08 for a revert and 1.15 for a freeze. A cut and its heal gave 1.01.
One 12 MB write still crossed six times when its gateway froze at that moment, before these changes. We did not count that again.

With 150 servers in 50 sites and two regions, 25 links moved once, in the 10 s in which the sites published. None moved in the 100 s after.

Twelve real servers in four sites shared four busy cores, with relays that added 6 ms inside a region and 80 ms between the two (one run).
Their first figures were up to 100 ms too high, since all had just started, and links moved several times before the figures settled.
Writes then had a median of 35 to 39 ms in every site. The oldest site was then frozen: the slowest write elsewhere took 617 ms, and no site was cut off.

Twelve real servers in four sites then had eight quiet cores and no added delay, with a client writing to each. Each site in turn was frozen for 6.5 s, and then each was killed (one run).
No write in another site failed, and none of their servers counted as cut off. Freezing the root site held up the others' writes once for 0.5 s, and one server's once more for under 0.3 s. In the other seven cases the slowest write took 23 to 108 ms.
