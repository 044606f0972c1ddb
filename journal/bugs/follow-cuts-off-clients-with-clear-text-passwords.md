# Follow cut off clients whose password was clear text

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** Each comparison replaced the password, and open connections got (50).

**Cause.** The text was hashed with a new salt, and the hashes were compared.

**Fix.** The server keeps a stored hash that matches the text.

**Test.** `FollowTest.oneRunSettlesSwappedAndReusedNamesAndTheNextChangesNothing`
