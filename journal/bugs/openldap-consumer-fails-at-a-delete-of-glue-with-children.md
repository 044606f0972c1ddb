# An OpenLDAP consumer dropped a round at a delete of glue that had children

**Found by** a model, playing random renames and deletes against a real slapd. No release has the bug.

**How it showed.** A unit took a deleted unit's name, and a whole result was due. slapd logged notAllowedOnNonLeaf (66) and dropped the round. Until its retry, a deleted person signed in below a shelf.
A consumer with a filter did the same when a unit left the filter beside a rename (`filtered-openldap-consumer-fails-at-a-unit-that-left-its-filter`). 26 of 157 random rounds failed.

**Cause.** The [first fix for OpenLDAP 2.5.21](newer-openldap-keeps-the-feeds-glue.md) deleted glue by messages of the state delete. slapd ends the search if such an entry has children.
[An earlier entry](filtered-openldap-consumer-fills-with-glue.md) had turned that option down for this very reason. We had not read it.

**Fix.** Only a leaf that the sweep has just made is deleted by such a message. Entries that are gone are named in sets of IDs again.

| Option | Verdict |
|---|---|
| Give each piece of glue a child, and delete that. slapd's source says that glue goes with its last child. | Built, and no glue went. `back-mdb` has that test the wrong way round: it flags a parent that still has children. |
| Give the glue an ordinary class, and then name it in a set of IDs | Not built. Clients would see it, and a set in the middle of a whole result makes slapd delete everything. |
| **Move a decoy from an otherwise empty shelf to the glue, and delete it there** | Chosen. The move leaves the flag set that once [cost us a live unit](openldap-consumer-deletes-live-parent.md), so the delete takes the glue if it is a leaf, and fails in silence if not. |

If a later OpenLDAP drops that behaviour, hidden glue stays and nothing fails.

**Cost.** Nine messages to sweep the glue of one cleared name, in place of three. On 2.5.21, a deleted entry whose children moved out in the same round stays as hidden glue.

**Test.** `OpenLdapConsumerTest.aWholeResultGivesTheNameOfADeletedTreeAwayInOneRound` and `aUnitLeavesTheFilterBesideARenameAndItsPersonStays`.
