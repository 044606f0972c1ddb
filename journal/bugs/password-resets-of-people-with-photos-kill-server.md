# Password resets of people with photos ended the server

**Found by** a model, loading a server that had the least heap, 512 MB, with large data.

**How it showed.** 1,000 pipelined resets in clear text, of people with 750 KB photos, ran the server out of memory. 0.4.0 does the same.

**Cause.** Each request kept its whole entry while its hash waited, and a queue holds 256 hashes for each core. Nobody was charged for that memory. Sign-ins kept their entries in the same way.

**Fix.** Both keep a copy without the large user attributes. Charging the client was rejected for sign-ins: each comes on its own connection, so photos would have turned a crowd away.

The first copy still held the photo, through the record in its `Place`. The first test passed all the same, because its hashes ended too soon; only the lab showed it. The test now also holds all the copies at once.

**Test.** `PhotosBehindHashesTest`.
