# Binding values to the entries that they name

## The problem

Under [format 2](following-names.md) the server that renames or deletes an entry rewrites the values that name it, from what it has applied. That view always
lacks something: the journal's tail, another site's writes, deleted entries, an index that is being built. Fifteen cases showed saved values lost and removed ones back,
ten of them on one server. Five more showed that the rewrite has no bound: one delete of the owner of 800,000 devices killed every smaller server at each start.

## Options

| Option | Verdict |
|---|---|
| Make the rename wait for the tail, and list its referrers again at each step | Not built. It mends one server and not two, and the changes stay huge. |
| Say in the change whom each value meant, and repair in the background | Built in `1c7b4b9`, and deleted. A repair could not tell a value that a rename wrote from one that a client wrote, so it removed saved owners with no fault at all. |
| Links in the target's record, as for `member` | Not built. Reading a person's `manager` would need an index seek, and every stored value would have to be rewritten. |
| An ID in the value, and a pass that converts the old text | Not built. Renames are wrong until the pass ends, it must replicate 40M edits, and a value that names no entry has no ID to take. |
| Text alone, read through a record of who gave up each name, as of the value's stamp | Not built. A value written after a rename that its server has not seen looks like one meant for the next holder. |
| **An ID in new values, and that record for all text** | Chosen. Nothing migrates, and a rename edits nothing. |

## The design

**Stored forms** (`BoundName`). A value for an existing entry is `ratchet-entry=ID`. One that names no entry is its missing RDNs, then the lowest entry that exists, and the last
version at which the writer had seen the next name given up: `uid=new,ratchet-entry=77.5`. Both are DNs, so stamps, merging, index keys, sweeps, digests and the bulk path
needed no change. A text member uses the second form as its key too, so a group can hold the renamed first holder of a name and wait for the second.

**The record** (`FormerNames`). A rename or a delete adds `Op.HeldName`: parent, RDN, entry, and when the entry took the name. It becomes four index keys, which are only ever added.

**Reading** (`NameResolver`). Each RDN stands for the first entry to give up that name after the value's version, or else for its holder. Imported and older text is read from the top with
version 0: the record begins with format 3, and such text is older than all of it. So no stamp is decoded on the usual path, and what is shown is a function of replicated state.

**Searching** (`NameSpans`). Listing an entry's former DNs would multiply its own names by those of each ancestor. But a value's first RDN is always one that its entry has had, so
a search reads one range of the existing index for each of those, and the term of the ID. The filter checks the candidates.

**Polls** (`AffectedReferrers`). Applying a rename dates the entries that name it, up to 4,096. Beyond that, or for a container, the floor that groups already had now covers every entry with a DN value.

**A definition that goes** (`StrayReferences`). One site can make an attribute text while another binds its first value. A bound value is known by its form, so it is resolved under any definition.
Searches and polls find it through one more index, which lists such entries by the attribute's name and does not depend on the schema. Three other ways were weighed and not built:

- *Let the DN definition win.* That undoes a saved schema change, and each bound value would have to write a mark that all servers compare.
- *Rewrite the values as text.* It is a background repair, which cannot tell what a client has done meanwhile.
- *Keep the old index of the attribute.* A server that gets the definition and its removal in one batch never had one.

## Wrong guesses

- *Key the record by the full DN.* After two sites rename a person and her unit, no server ever saw the DN in between. Parent and RDN need no such DN.
- *Only names that are given up matter.* A rename that loses to a concurrent one takes away a name that nobody gave up, and a value that stood for the entry would fall back to nobody. So a rename records its new name too.
- *The first record after the value's version is the one.* Two servers can each end one tenure, and the later end then captured a value meant for the next holder. A tenure's earliest end counts.
- *One version serves the whole way down.* A test with a frozen clock failed: a unit's delete had a higher version than a rename in the unit that replaced it. Each level now has its own.
- *A child's record always counts.* If a unit is renamed to a name that a value waits for, people who left it before must not match. So the record holds when each name was taken, and a rename is stamped above its ancestors' names.
- *Plain text is always old.* Not for an attribute that is defined to hold DNs later. There the value's stamp is its version.

## Costs

None of these was timed.

- Showing a DN value reads its entry. Text also takes a parse and two cached lookups for each level.
- If any group has a member that is text, `memberOf` and `(member=DN)` take three index seeks where they took cached lookups.
- After a unit is renamed, or a site heals in bulk, polls and the feed send every entry that has a DN value again.
- Each delete leaves five keys for good, and each rename eight. They hold the RDN.

## Tests

`NamesModelTest` runs adds, removals, replaces, renames, moves, deletes and undeletes on two servers, across cuts and behind unapplied changes, against a model that holds values by
identity. It checks values, searches, `memberOf`, polls, and a third server that catches up in bulk. All 12 seeds fail on the code before. `NamedValuesTest` and `FollowingNamesTest` have single cases.

## What is left

- A cluster at format 2 has the old rewrite and its faults, since 0.4.0 must be able to apply every change.
- A hidden value stays in its entry after the tombstone is purged, until the attribute is replaced.
- A poll misses the move of text that names no entry and lies [over eight levels below](bugs/poll-misses-move-of-imported-value.md) a childless entry.
- A `member;lang-de` that 0.4.0 imported is plain text. Filters find it, but it gives no `memberOf` and follows no rename.
