# An NT hash outlives a hashed reset

**Found by** a model that read the journal.

A connection wrote the present password's NT hash, and within a minute reset the account by a hashed password. The old password still opened the wifi.

**Cause.** The server took the two writes for the halves of one change. [Nothing can tell them from that](../keys-and-codes-follow-their-source.md).

**Fix.** The reset is refused with 53, unless it replaces or deletes the key itself. So no reset keeps a key that is not in its own request.
Removing the key silently was the other option, but 0.6.0 did that, and it erased the good keys of tools that send them first. Such a tool now gets an error, and must send both in one request, or the key second.

**Test.** `ServiceKeysTest.noHashOutlivesAReset`.
