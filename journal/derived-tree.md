# Conflicts that are derived, and never repaired

Active Directory repairs a name conflict or an orphan with a new write. Every server that sees the conflict may write one, the repairs can
conflict in turn, and a server that is catching up must not write at all. Here only the stamped names are stored. Who has a contested name, who is under
LostAndFound and where a cycle is cut are functions of them, so servers with the same changes agree without another message.

Done plainly, that costs every search result a look-up of its own name, to see whether someone else claims it: 250,000 of them to list a large group. So applying a change keeps two small sets, of
names that may be contested and of parents that may be dead or in a cycle. They may hold too much but never too little, and the janitor prunes them. When they are empty, which is nearly always, a read checks nothing.

Parents' places are cached. We considered invalidating the affected subtree, and chose to drop the whole cache on any write that could move a parent. It refills from the entry cache in
microseconds, and a subtree rename is then one append with nothing to get wrong.

The design also has a loser marked by its own origin. We left that out: it would be the only write that a server makes to the directory unasked. The change that frees a name
marks the losers that its server knows of. If that server knew of none, the loser gets the plain name, on every server alike.

## modifyTimestamp

A client that syncs by time must not miss a change that arrives late. Showing the local arrival time, as AD's whenChanged does, solves that, but then no two replicas are identical to
a client that compares them. We show the origin's time and let `>=` match on arrival. Such a search can return an entry whose shown time is before the bound. As in any directory, a change that is being applied at the very instant of a sync can fall between two of them unless the client overlaps its bounds by a second.

## Evidence

`ConvergenceTest` has three stores write on four names with skewed clocks, exchange changes in different causal orders and batch sizes, and tidy, purge and crash at random. It compares their entries and digests, and
checks every index, name look-up and walk against a plain scan. 800 seeds passed on ca149cc, and 400 on b10eff1.
