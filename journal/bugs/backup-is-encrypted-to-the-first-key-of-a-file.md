# A backup is encrypted only to the first key of a file

**Found** by a model that compared the commands with the standards that they cite, and tried the difference on real servers.
Two officers' public keys were joined with `cat`. `backup --to` succeeded in silence, and the second officer could not open the backup. A file of two secret keys likewise opened only the first one's backups.

**Cause.** `OpenPgp.read` asked Bouncy Castle for one key, and got the first. RFC 9580 lets a file hold a sequence of them.

**Fix.** Every key of the file is used, to encrypt and to open. If any of them may not encrypt today, the backup is refused and that key is named.

| Tried | Finding |
|---|---|
| Read the library's armour stream again after each end | It reads plain joined files. But it refused two keys that were each saved with a byte order mark, and took a second key that was cut after its first line for no key at all. |
| **Split the file at each `BEGIN PGP` line, and require a key of each part** | Built. A binary file is one part. A tester then joined a binary key to an armoured one, which was skipped as if it were a note, so such a file is refused. |

**Tests.** `OpenPgpTest.everyKeyOfAFileCounts`, and `aSecondKeyThatIsCutShortIsNotLeftOutInSilence`, which cuts the key at every byte.
