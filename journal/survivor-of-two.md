# The survivor of a cluster of two

Either server of a cluster of two answers reads alone. And once one has shown a change to a client, the other never answers without it.
For an entry whose write was under way as the link ended, both cannot hold. The survivor says busy (51) to reads of it until its mate is back.

## Why no rule gives both

Suppose that a server which has lost its mate always answers. A dead mate and a split look the same, so its answer depends only on the messages that it got.
Take the messages of one saved write in order, and let history *k* be a split just after the *k*th has arrived.

- In each history both servers must give the same value, or a client could read the new one and then the old one.
- Histories *k* and *k* + 1 look the same to the server that did not receive that message. So they give the same value.
- In the first history one server has never heard of the write, so the value is the old one. In the last the write was acknowledged, so it is the new one.

These contradict each other. In some history a server must therefore wait, and it waits as well if its mate has died at that instant.

## What we looked at

| Way | Why not |
|---|---|
| The survivor answers with all that it shows | In a split, its mate may hold the change without having heard that it may show it. Reads then go backward. |
| Each shows all that its journal holds | The last write may be in one journal only. |
| A refused connection proves a death | A firewall refuses connections too. |
| One fixed server applies each change last, and so is never in doubt | It is sound, but helps only when the other one dies. Every write would wait for two applies in turn. Not built. |

`LostMatesHistoriesTest` splits such a cluster at each step of a write, and reads on both sides. A third server ends the wait, since two of three can drop the other.
