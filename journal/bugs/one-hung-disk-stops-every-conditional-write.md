# One hung disk stopped every conditional write

**Found by.** A model, testing real servers after reading the code.

**How it showed.** The disk of a server outside the owner's site hung. Every conditional write in the cluster got unavailable (52) after 10 s.

**Cause.** The server still answered the owner's wave with the end of its journal, which it could not deliver. A wave that fails excuses no site.

**Fix.** A server whose journal has not synced for 1.5 s answers with nothing, as if it were out of reach. See [what a wave waits for](../what-a-wave-waits-for.md).

**Test.** `OwnerHistoriesTest.norDoesAHungDisk`.
