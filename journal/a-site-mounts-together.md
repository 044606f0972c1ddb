# A site mounts together

**Status:** partly replaced by [A heal in one mount](a-heal-in-one-mount.md#the-straggler). A quorum no longer waits a whole grace for the rest.

## The problem

An answer waits until the whole site shows what it depends on, and after a mount a read may depend on anything. So from the first server's mount until a quorum's, that server answers nothing.
From then on the servers that have not mounted lose their leases, and answer nothing either. A heal was therefore as bad for sign-ins as its mounts were spread out.

Servers did wait for each other, but that had three holes. `BulkHealTest` shows the first two, with reads that depend on everything on every server.

1. A ready server waited 10 s, and then went ahead even if it was alone.
2. A mate between two attempts had announced nothing, and so counted as ready. One failed link in a chain ends the fetch of all behind it.
3. Once one had gone ahead, all that were ready followed, even if they were no quorum.

## The rule

A server that needs what a serving mate is fetching says so at once, before it has a source. A ready server mounts when

- no serving mate is seeking, fetching or readying; or
- a quorum has been ready for a grace, or is ready and one has gone ahead; or
- it has been ready for six graces.

The grace is the time that this server took, and 10 s at least. What is left between the mounts is a message's way through the site, and the difference between the stores' commits.

## Options

| Option | Finding |
|---|---|
| Only reads of entries in the layers wait | Four hours of uniform changes touch two entries in three, and the popular ones for certain. A mount also renames parents and ends groups that it has no row for. It would spare few sign-ins, and a mistake would be a wrong answer. A mistake in the barrier is only a wait. |
| Mount, but go on reading the old state until the site has followed | It removes even the last pause. It needs two states of the cache, the tree and the conflicts at once. |
| Wait for every server, with no limit | One hung disk would stop the heal, and with it the writes of the site whose backlog it is. |
| Go as soon as a quorum is ready | The last third of a chain is always a little later, and would fail its sign-ins in every heal. |
| A round led by one server | Each already tells all its mates, so all see the last word within a hop. |

## What it costs

A heal goes at the pace of the slowest server, up to twice the quorum's time. A server without room for the layers does not hold up the others, because the other site's writes wait for the heal.
