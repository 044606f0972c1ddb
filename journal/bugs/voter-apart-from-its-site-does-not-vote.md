# A voter that is apart from its site does not vote

**Found** on six servers in two sites. A cut left one voter of the second site with the first site, which gave that side three voters of five. It trimmed nothing in 67 s, with a retention of 3 s. 0.5.0 trims there.
In the simulator that side gets no pools either. The owner of conditional writes is elected by the same kind of vote.

**Cause.** A vote says that the voter *shows* a change, and a server shows only what a witness holds. Both of this voter's witnesses are across the cut.
A new witness list [counts once a group of the site holds it](../gate-asks-the-site.md), and one server of three is no group.

**Fix.** A list also counts once most voters hold it.

*Why it is exact.* The list matters only to the gate after this server's revert, which must ask the witnesses on the newest list that counted. That gate already needs a sound majority of the other voters, or all of them.
Either includes a holder other than the server itself. A change of voters keeps this: the list's poll pulls, so it learns of a proposal that came first, and a later settlement follows the list in every journal.
The server still answers no client, since it has no leases.

| Option | Finding |
|---|---|
| Count a voter that only holds the change | One revert takes that vote back, and the voter can give it to the other side. |
| **Let a list also count once most voters hold it** | Built. |

**A wrong guess** had held this fix back: a plain start asks only its site, so after an unseen revert it would miss such a list. It does, but a plain start counts itself in its group, so it could always miss a list that it and one mate held.
It needs no list, only what its site has saved. The first peer that brings the missed list makes it a suspect.

**Tests.** The three histories about a voter or a list that is apart from its site in `VoterHistoriesTest`, their two mutants, and `TrimHistoriesTest.aVoterThatIsApartFromItsSiteLetsItsSideTrim`.
