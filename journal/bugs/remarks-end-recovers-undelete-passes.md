# Remarks end the undelete passes of recover early

**Found by** a model, following up a test's finding on real servers.

**How it showed.** Three units were nested anew after a backup and deleted, and each had a `seeAlso` to a deleted entry. One was added again, though the bin held it.

**Cause.** `RecoverCommand.recover` goes on undeleting only while fewer entries have a problem, and a value that is left out counts as one.

**Fix.** It also goes on while a pass changes an entry that none had changed.

**Test.** `RecoverValuesTest.aRemarkDoesNotKeepTheNextEntryInTheBin`.
