# Recognising an upgraded hash

An open connection knows the stored hash that it matched, and not the password. After an [upgrade](hash-upgrades.md) and one more write, nothing linked that hash to the stored ones.

The 16 bytes of an upgrade's salt are now 8 random ones and 8 of a digest. The digest covers the random bytes, the entry's UUID and the version of its password. No format changes, and OpenLDAP reads the hash as before.

A connection keeps that UUID and version only if the account had one password at its sign-in. Every import has version 0, so after an export and import an old upgrade could otherwise keep alive a connection that had used the password beside it.

| Other option | Why not |
|---|---|
| A digest of the old hash in the salt | It would be a quick test for guesses, which the upgrade is there to remove. |
| Keep the password in the connection | Memory snapshots would hold it. |
| Go by the passwords' dates | They have whole seconds, and imported passwords may have none. |
| Close the connection | Its first request would still be refused. |

The cost is 64 random bits in such a salt where there were 128, and about 22 more bytes in a write that goes to the owner.
