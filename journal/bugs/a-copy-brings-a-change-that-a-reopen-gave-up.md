# A server takes a change that a reopen had given up (open)

**Found by.** A model, in one of 2,500 random seeds: 7400946, at the commit "Record the panel's races on real servers".

**How it shows.** Two servers, each a site, were both reverted and then reopened. One was then reverted again, was refused, got an empty disk and copied from the other. `OperatorsPrevail` then found that it held a change which the reopen had given up.

**Cause.** Not traced, so the checker may be what is wrong.

**Test.** `./ratchet simulate --seed 7400946 --trace`, at that commit.
