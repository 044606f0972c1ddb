# Dereferencing, virtual lists and proxies

## Dereferencing
SSSD sent one search for each member of a group. The control answers with one, and reads each member through the same `EntryWriter` as a search, so there is no second set of read checks.

The names are read at the group's own moment, and the members after it. Inside that moment a large group could keep the store's writer waiting.
A control that is too large is refused with unavailableCriticalExtension. adminLimitExceeded was the obvious code, but SSSD takes it for a whole answer and would cache an empty group.

## Virtual lists
| Option | Verdict |
|---|---|
| An index with ranks for each list, as in 389-ds | No. Each needs setting up, costs every write, and gives wrong counts under read rules. |
| Keep the sorted list for as long as the client sends its context, as in OpenLDAP | No. The client would not see its own add, which breaks the fifth promise. |
| **Keep it only while the directory is unchanged** | Chosen at first. It is exact, but on a busy directory each scroll sorted all matches again. It is now [mended](#mending-a-list). |

## Proxies
OpenLDAP's `authzTo` lets a proxy become anyone whom a pattern matches, administrators too. Here the rule that guards resets holds: nobody gains a role or a read rule through another account.
Refusing all role holders would have ruled out a help-desk portal, so the proxy must hold the same rules itself.

The caller that goes to the owner carries its proxy, and both are judged again there. The author in the history is the account, because the rights were the account's.
The change is listed under the proxy too, since a portal that runs wild is what one wants to undo.
A proxied read waits until its site shows every change so far, because the account is looked up before the read is watched.

## Measured
From python-ldap, on cold servers with 100,000 people and a heavily loaded host. So only the ratios say much.

| Request | Median, ms | Worst, ms |
|---|---|---|
| A group of 3,000 by one search for each member | 1,092 | 1,805 |
| The same by dereferencing | 43 | 137 |
| A group of 50,000 by dereferencing | 390 | 1,573 |
| 20 rows of a list of 1,000, sorted anew; with its context | 41; 9 | 300; 40 |
| 20 rows of a list of 100,000, sorted anew; with its context | 1,166; 2 | 1,401; 763 |
| A lookup; the same through a proxy, while nothing is written | 0.07; 0.15 | 12; 7 |

## Mending a list
A long list on a busy directory was the weak case. The index's order gives a window's rows, but not the exact count and position: those need every match read, so it was not built.
The store now remembers the IDs of the last 65,536 entries that it wrote. A scroll reads those again and merges them into the kept list.
That is exact only if an entry's own record decides its place. Under read rules, for members, DNs and computed attributes, and after a subtree's move, the list is made anew.

| 20 rows of 100,000, nine times each in turn, on a loaded host | Median, ms | Worst, ms |
|---|---|---|
| After 1 write: mended; anew | 17; 1,267 | 81; 1,746 |
| After 100 writes: mended; anew | 17; 1,006 | 78; 1,326 |

Each mended window and count equalled the new one. The first run showed no gain, because python-ldap takes a context ID and never sends it. Such a client still sorts each time.
