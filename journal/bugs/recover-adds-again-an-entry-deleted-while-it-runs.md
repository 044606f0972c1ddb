# Recover added again an entry that was deleted while it ran

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A faulty job was still deleting 600 disabled people when `recover` ran. 89 of them were added again from the backup, and signed in with their old passwords. 0.4.0 did not do this.

**Cause.** A request read the bin once, to find tombstones by `entryUUID`. An entry that was deleted after that was neither live nor known to be in the bin.

**Fix.** Before it reads the bin, a request notes the keys of its entries that are live. Each is then found by its key, whenever it is deleted.

**Test.** `DeletedCopiesTest.anEntryThatIsDeletedAfterTheBinWasReadIsFound`
