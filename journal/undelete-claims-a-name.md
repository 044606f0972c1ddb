# An undelete claims a name, but gives none

A name's stamp did two jobs. It chose among one entry's names, and among the entries that want one name.
An undelete needs a new stamp for the second job, and with it [won the first too](bugs/second-undelete-takes-back-a-rename-and-a-number.md).

| Option | Verdict |
|---|---|
| Keep the old stamp | No format is needed. But the entry would seem to have held its name all the while that it was deleted, and would take the values that waited for that name. |
| Let the winning name bring its own claim | The claim's stamp could then fall, and a conflict's mark holds only for the highest one. |
| **Keep two stamps, each of which only rises** | Chosen, and the only one built. |

`givenStamp` is that of the add or rename, and decides the entry's name. `nameStamp` is the highest of all, undeletes included, and decides conflicts as before.

The first build still judged naming values by `nameStamp` in two places, so they vanished after a second undelete. `ConvergenceTest` and real servers both showed it.

It needs format 5, and one more stamp in the record of an undeleted entry. A second undelete renews the claim to whichever name wins, so it can turn a conflict over that name in its entry's favour.
