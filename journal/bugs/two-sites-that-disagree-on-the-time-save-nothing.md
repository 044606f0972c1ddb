# Two sites that disagree on the time save nothing (open)

**Found by.** A model, in one of 1,500 random seeds: 7300663, at the commit "Report less often to a gatherer that is swamped" as it was before the flat tree. The seed does not repeat on other commits.

**How it shows.** One of three sites had died for good, and all other servers had lost power together. Their machines' clocks were over a second apart. For the next minute no write of one site was answered as saved, although each was confirmed and common within 43 ms.

**Cause.** Not traced to the end. The remote witness's time stayed 1.2 s ahead of the writer's, and each of its confirmations made the writer ask for the time again. So `confirm-with-time` seems to end every write with an unknown outcome, while asking brings the two no closer.

**Test.** None yet.
