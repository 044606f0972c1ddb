# A photo on a clinic's line still stopped conditional writes

**Found by.** A model, repeating a test of real servers. Another traced it in the simulator.

**How it showed.** In about one run of three, an increment got unavailable (52) while 8 MB left a clinic.

**Cause.** Waves that failed did not count towards the 5 s after which a site is excused, and each wave waited anew on the full lines. Where the tree led through the clinic, the wave also lost the site beyond it, and the confirmations of the owner's own writes were behind the photo.

**Fix.** See [what a wave waits for](../what-a-wave-waits-for.md#later-a-tree-that-leads-through-the-clinic).

**Test.** `OwnersReachHistoriesTest.aPhotoOnTheLinesOfClinicsStopsNoConditionalWrite`.
