# A manual sorted by its reader

## The problem

The manual was true, and an LDAP administrator could not follow it. Two model readers counted about 70 private terms, and quoted 25 sentences at which they stopped.
*Token* and *owner* had three meanings each. The steps for an outage lay in the middle of the guarantees, and every fix had added a clause to some guide.

## The choices

| Choice | The other option | Why |
|---|---|---|
| The README sorts the pages into guides, reference and design. The files stay in one folder. | Three folders. | Messages, units and users' scripts name pages by their paths, and some read recipes out of them. |
| Long pages were split by task: outages, backups, upgrading, passwords, access, the audit log. | Shorten them. | [A word limit](short-manual.md) had been tried, and had packed three cases into each sentence. |
| A corner case is an example with names and values. | The general rule alone. | "An end does not pass to a new membership" stopped a reader. A table of what happens to Ann's did not. |
| Administrators get the field's words, and 16 of our own. The design pages keep the code's, with a table that maps them. | Rename the classes and metrics too. | Programs read the metrics, and the design notes use the classes' names. |
| What concerns old releases is in the changelog. | Keep it beside each rule. | A new cluster meets none of it. |
| The bug notes' index goes by the words of each file's name. | By the modules whose classes a note names. | That was built first. It filed a balancer's bug under the store, since notes mostly name their tests. |

## What it got wrong

A model that had not seen the code then set up three hosts from the manual alone, and compared the old pages with the new ones.

- **Examples lose facts.** Two general rules survived only as examples, and one list had gained an "only". Promise 5 had lost the word "full", and was false for read-only servers. Six pages needed such repairs.
- **Output from a lab misleads.** A lab's servers have short names, so `ratchet remove ldap3` looked right, and fails on real hosts.
- It stopped in eight places, and met four faults of the product. Two are in the known issues. The steps for losing all servers but one had never been written.
