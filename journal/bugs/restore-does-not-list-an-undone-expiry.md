# A restore from the archive did not list an expiry that it undid

**Found by** a model, reading the code. No release had it.

**How it showed.** A membership got an expiry after the restored moment. The restore made it permanent again, and its list did not say so, even if the expiry had come.

**Cause.** The list looked for removed members. An expiry is a value of the group, and writes no member.

**Fix.** It lists each expiry that a client has set and not taken away, if the restored group has that member.

**Test.** `ArchiveCommandTest`.
