# Discarding clones of a torn copy stopped the site

**Found by** a model, testing real servers after reading the code.

**How it showed.** A running server's files were copied one by one, so the copy was damaged. Six clones of it repaired themselves, and were members at once. When they were discarded, the three other servers answered busy.

**Cause.** Only a sound disk's identity was compared with the server's address. A run on a damaged or empty disk began with no address, so it took itself for a new server.

**Fix.** A run on a damaged disk reads the identity that the disk still holds. If that is damaged too, the server counts as a clone, which matters only at an address that the cluster does not list yet. An empty disk stores the address of its first start, so a clone from the middle of a seed is known as well.

**Cost.** An empty server that is started, and then gets another address, joins as a clone. Emptying its data directory again avoids that.

**Tests.** `CopyHistoriesTest.aCloneOfADamagedDiskIsNoMember` and `aCloneOfADiskThatIsBeingSeededIsNoMember`, `DamagedStateTest.aServerThatHasLostItsIdentityStartsAsACopy` and `DataDirectoryTest.anEmptyDiskKeepsItsFirstAddress`.
