# An archive with a new key is restored by neither key

**Found by** a tester, on real servers.

After the public key was replaced, the new secret key could restore nothing for a day, and the old one no earlier moment.

**Cause.** The archive went on from a backup for the old key. A restore failed on any later piece that it could not decrypt. The archive also ended if the key's file was unreadable for a moment.

**Fix.** Each start names its keys, and new ones bring a new backup. A restore passes over pieces that its moment does not need. The archive keeps the last keys that it could read, and logs why.

**Test.** `ArchiveTest.eachKeyRestoresTheMomentsOfItsTime`.
