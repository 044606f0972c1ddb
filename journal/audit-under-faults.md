# Auditing groups, copies and backlogs while servers fail

**Problem.** The audit read groups exactly only between faults, and its longest backlog was 37,000 changes. Kept member lists, exports, drains
and seed copies were all being made faster, and no outside check reached them while anything failed.

**Reads beside writes.** An exact model needs a known order of writes, and a fault leaves outcomes unknown.

- Repeating an unknown write, as the intake does, fails here: the first sending may take effect later on another server, with a higher stamp. Not built.
- Chosen: one session numbers its changes, never repeats one, and leaves alone for good whatever an unknown one touched. Readers borrow its token. An answer
  then has a floor and a ceiling, and each name and membership must have held somewhere between. An export or backup must fit one number for all of them.
- Only every thirteenth person changes, so a list of 12,000 is recorded as 900 names and a digest.

**Backlogs.** python-ldap beside 24 client threads is too slow, so tides are encoded by hand. The first version sent an entry's changes together and one
member an edit, and saved 600 a second: the server rightly orders one connection's updates of one entry. Sent attribute by attribute, it saves 15,000.

**Hitting a stage.** A seed copy of 20 MB lasts a fraction of a second. The audit watches the receiver's log, freezes it there, and strikes at leisure. The report counts
the hits, because a fault that misses its stage proves nothing. The bulk replay is reached only with a small `cache-size`.

**Can it fail?** Besides the forgeries, we planted two bugs in one build of 1743bcf5: member lists that ignore renames, and a drain that drops one index key a batch. One turn of
`struck-in-drain` reported the first in 58 of 1,025 `large_groups` cases, and the second as lost members and entries. `tides_whole` did not see the second: the dropped
keys were not a tide's.

**A wrong finding.** The first two runs reported lost markers. They were written after the replicas had been listed, by the new whole restore.
