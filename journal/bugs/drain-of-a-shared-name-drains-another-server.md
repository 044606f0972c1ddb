# A drain of a shared name drained another server

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** A clone kept its `name`. `drain s1` on either host drained the same one, and said "safe".

**Cause.** The first server with the name was taken.

**Fix.** A name that several servers have is refused, and their addresses are listed.

**Test.** `GuardsTest.aNameThatTwoServersHaveNamesNeither`
