# The test of a second restore waited for an old note

**How it showed.** `RestoredStartTest.aSecondWholeRestoreSkipsEveryPoolThatTheFirstCouldClaim` failed once in the full run: the second restore skipped none of the first one's 8,192 pools.

**Cause, from the code and the log.** A serving server looks once a second whether `used-numbers` is due. The test waited for that file to exist. If the servers that make its backups had served at such a moment, the file existed already, and the test stopped the restored servers before they had noted anything.

**Fix.** The test waits until the note has those pools. Its assertion is the same.

**Open.** A server gives out numbers for up to a second before it has noted them. It should write the note before it opens. No test shows that yet.
