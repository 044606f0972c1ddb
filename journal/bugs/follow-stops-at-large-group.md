# Follow stopped at a large group

**Found by** a model, testing clients and connectors on real servers.

**How it showed.** A group of 450,000 members ended the command with a message that named no entry.

**Cause.** An entry went in one request, which may have 32 MiB.

**Fix.** Members go in parts of 4 MiB. See [following the old server](../cutover.md#news-only-says-where-to-look).

**Test.** `FollowTest.aGroupTooLargeForOneRequestIsFollowed`

Once DN values were bound, listing 450,000 members that name no entry took over 10 s on a busy machine, and a limit of 30 s on a whole wave of writes ended the command again. Only each write has a limit now. The case's script shows that, and no test in the project does.
