# Fair shares of connections

**The problem.** A model leaked 250 connections from one account, and then from one address, to a server with room for 200. The leak got all 200. A nurse and the administrator were refused, and the server passed `/ready`.

A fix must need no set-up. A balancer that sends no PROXY header is one address with every connection, and an application's pool is one account with most of them. Both are right while there is room.

| Option | Verdict |
|---|---|
| A quota for each address and account. | No default suits both a balancer and a leak. |
| A reserve for administrators. | Nobody knows who a connection is until it signs in, and nurses stay locked out. |
| Judge each newcomer at its bind, by counts that are kept up to date. | Every sign-in pays for the counts, and each one at a full server scans all connections on a network thread. |
| **Take the newcomer, and trim in the background.** | Chosen. A sign-in does no new work, and nothing is counted while there is room. |

Only the last was built, so there are no figures for the others.

**The rule.** Up to 1,024 connections may be open over the limit. Twenty times a second, a server that is over it counts its connections by account and by address, and closes the idlest of the largest user.

- A connection's size is the greater of its two counts, and then the lesser. Behind a balancer the greater is the same for all, and the lesser finds the leaking account.
- All anonymous connections are one account, so a leak from many addresses that never signs in is still the largest.
- That alone would close newcomers before they could sign in, since five of them outnumber any single user. Sparing them would let a flood push everyone else out. So for 5 s they are counted apart: they displace nobody, and are trimmed among themselves at half the reserve.
- Among equals an anonymous one goes first. Without that, a test showed each one whose 5 s had passed pushing out a nurse, who had been quiet for longer.
- An administrator with up to 16 goes last. With more, it is a user like any other, since applications do sign in as the administrator.

**The cost.** When all users are equal, the one that has been quiet longest loses its connection, where earlier the newcomer was refused. It is closed as an idle one is, which clients recover from.
A burst of over 512 connections between two passes can still fill the reserve, and the rest are refused with a notice.

**Test.** `FairSharesTest`.
