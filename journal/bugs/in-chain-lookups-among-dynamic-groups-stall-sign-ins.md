# In-chain lookups among dynamic groups stall sign-ins

**Found** by a model that read the code for work with no bound, and tried it on real servers. With 10,000 dynamic groups, one in-chain lookup of one person held a network thread for 10 s.

**Cause.** To learn whether a group holds any dynamic one, the planner walked up from each of them, and each step tried every URL. That is the square of their number.

**Fix.** On any chain, the steps above its highest dynamic group are stored memberships. So one walk over stored memberships, from all dynamic groups together, gives the same answer and tries no URL.

**Test.** `CandidateTermsTest`, which counts the entries that the plan reads.
