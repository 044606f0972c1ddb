# When the change log stops a reader

## The problem

[The change log](numbering-the-changes.md) has the same records for all, and each server takes out what the caller may not see. That keeps a copy exact only while the caller's sight stays the same. We stopped it at two kinds of change, and knew of three more. Two leaks came from judging an old record by where its entry and its parent lie now. A seeded test, written for this, failed on all four of its seeds for the copy, and on all four for leaks.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Put a digest of the caller's rights into the cookie, as the feed does | The cookie is one integer, which all callers share. |
| Keep a digest of all rights in each cut | Misses a right that is given and taken back between two cuts, while the consumer reads all entries. |
| Spell out each move: a delete, an add, or an entry listed anew | Nobody restarts for a move. But it shows the last name of an entry that is now hidden, needs a second record for each move, and takes values from a later time. The stand-in deletes were half of this design. |
| Keep the IDs of all entries above each name | A value that names an entry would need them too. |
| **Judge by names, and stop wherever names or rights could mislead** | Chosen. |

## The design

What a caller sees of an entry rests on three things: the rules, the rules that the caller is in, and the scopes that the entry's name lies in.

**Rules and members.** `RightsChanges` ends a cut with one more number if the cut touches a rule, a scope's name, or a group within a rule. The number lists the accounts that joined or left. If a group joined, left, came or went, it concerns everyone, since nobody can tell later who was in that group. Members that a `replace` keeps do not count, so a nightly job that lists a group anew stops nobody.

The directory may be far ahead of the cut, so a group may have left its rule by the time that its edit is numbered. But that later change is judged too, and the last of them is judged by the state that it left. So one of them stops the reader.

**Names.** `Sight` asks the rules about an entry that is assumed to lie at the record's name, so the log has no logic of rules of its own. That is right only if the scopes had the same names then. Each record carries a digest of the scopes, or none if one was renamed in its cut or later. A record with another digest stops a reader who goes on from a number, and shows only its number to any other. This also covers a rename that has no number yet.

**Moves.** A move stops the callers to whom the entry looks different at its two names. An add or a modify is withheld if the entry is hidden now, and then it stops the reader too, so that nothing is passed over in silence.

**Values that are read late.** An undelete and a correction take their values from the directory, where the entry may have moved into a scope since. Such a record has both names, and must pass at both.

## What it costs

- A move across a rule's scope makes a connector that the rule does not admit read everything again. Only administrators and the rule's members can make one.
- An account with the role `administrator` now stops at a rule's change too. Nobody can tell that it had the role all along.
- A reader loses the records from before a change of scopes. It could not have gone on through them anyway.

## Checked

`ChangeLogRightsTest` makes 250 random writes for each seed, under four rules, with cuts of one event or of all. It compares a reader's copy with its own search, looks in the whole log for any word that no search ever showed, and counts the restarts under a help desk's work, which must be none. It has one server, so no conflict occurs in it.

A second model then tried it on four and five real servers in two sites. Three consumers kept copies: the administrator, a reader that no rule admits, and one that came and went. They read from any server, and compared with their own searches after each step. The steps were:

- Partitions with orphans, name conflicts, crossing moves, and edits of one membership on both sides.
- A membership that expired, roles that came and went, and groups within groups that were emptied or deleted.
- Tree deletes and undeletes, a revert of the server that was read, and 120,000 changes that came as layers.

Each copy was exact or was told to start again, but for the members that a URL finds, which the log never has. No poll showed a hidden word or a secret, and a help desk's work on a connected cluster stopped nobody.

It found that `ChangeLogSearchTest` had come to compare the count of a change's numbers with `lastChangeNumber`, which any count passes. The counts are exact again.
