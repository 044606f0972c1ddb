# An NT hash outlives a hashed reset

**Found by** a model that read the journal.

**How it shows.** A connection writes the present password's NT hash, and within a minute resets the account by a hashed password. The old password still opens the wifi.

**Cause.** The server takes the two writes for the halves of one change. [Nothing can tell them from that](../keys-and-codes-follow-their-source.md).

**Open.** Both ways to end it were built, and each was worse.

| Way | What happened |
|---|---|
| Remove the key, as 0.6.0 did | It erased the good keys of tools that send them first. |
| Refuse the reset with 53, unless it replaces the key itself (23939344b) | A tester ran Debian's `smbldap-passwd`, which sends the key first. It could no longer change any password, and left the old password beside the new one's NT hash. The change was undone. |

**Not tried.** Count a key as the first half only if its write changed the stored key.

**Test.** `ServiceKeysTest.theOldPasswordsHashStillOutlivesAResetThatFollowsIt`, which holds while the bug does.
