# Values that are written before their entries

**Status:** partly replaced by [Recording what an edit meant](what-an-edit-meant.md).

[Bound names](bound-names.md) left two faults in a value that waits for its entry. It went to [the winner of a conflict](bugs/later-namesake-takes-a-late-members-group.md), and
[a removal in another form missed it](bugs/later-removal-loses-to-value-written-before-its-entry.md).

## Who took the name first

| Option | Verdict |
|---|---|
| Every add records that it took its name | Not built. It is four keys for each entry ever added, and an add would leave the fast path of a bulk round. |
| Prefer whoever took the name after the value's stamp | Not built. A value for an entry that is still on its way would pass to that name's next holder. |
| **Compare the live claimants' name stamps and the records of those who left** | Chosen. Only a loser's departure needed a new record. |

Plain text means the winner of a conflict from before format 3: it may have been written for the winner, and 0.4.0 shows it so during an upgrade. [Later conflicts](bugs/imported-member-goes-to-the-later-namesake.md) leave it with the first.

## Removals in another form

| Option | Verdict |
|---|---|
| Write every form with each removal | Not built. The other server's form depends on which ancestors it has, and on what it has seen of the name. |
| End the other form when the change is applied | Not built. What a value stands for can change with the next change, so the result would depend on their order. |
| **Hide a form as it is read, if a later removal has the same target** | Chosen: `Binding`, `OverruledMembers` and `OverruledValues`. |

One posting marks each group that has lost a waiting value, so other groups' links are read as before.

A condensed removal is only a hash, which says nothing of its target. So the removal of a waiting owner stays whole until a roll call shows that every earlier edit is here. The write that condenses it
also ends what it overrules.

## Wrong guesses

- *Two forms with one target are one value.* A group holds bob, gains and loses `uid=dan`, and then bob is renamed to dan. He must stay. So both the add and the removal must be later than the rename that brought the other's form to that entry.
- *An edit that is later than a rename knows of it.* Only [the server that made the rename](bugs/three-servers-race-a-rename-and-lose-a-member.md) surely does.
- *Only the text needs hiding.* A first attempt left out the link that a later removal of the text overrules, which was half of the case.
- *A replace may drop a second form.* That removal would now end the form that it keeps. The same holds for a form that is journaled and not yet applied.
- *An add dates no other entry.* An add that arrives late can take a value from an entry that has been renamed, with no conflict to show it. `LateAdds` looks for those.

## What is left

- A poll misses the move of an imported or older value below a childless entry. No index finds text by its ancestors, and dating every entry for each person's rename would make polls useless. Nothing was built.
- A replace of `member` that races a member's delete and undelete was read through again, and no fault was found. An undelete brings back a membership that a replace could not see, as the manual says.

## Tests

`NamesModel` works out each server's values from the writes that it has, so `NamesModelTest` checks both servers after every step, and not only after a heal.
Without the fixes 8 of its 12 seeds fail, and 14 of the 25 cases that `WaitingValuesTest` then had. With them 100 seeds passed.
`StoreModelTest` has one more history, in which a server purges old tombstones while newer ones are undeleted. It passed with five seeds and found nothing.
