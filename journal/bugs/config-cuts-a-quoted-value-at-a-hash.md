# The configuration file cut a quoted value at `#`, and took two peers for one

**Found by** a model, trying configuration files as users write them.

**How it showed.** `room = "Room #2"` gave the room `"Room`, so two rooms counted as one. `peers = a:1;b:2` was taken for the host `a:1;b`, which never answers.

**Cause.** `Config.readFile` cut the comment before it looked for quotes. `Values.endpoint` refused only a slash or a space in a host.

**Fix.** A value in quotes runs to its closing quote. A host may have only the characters of names and IP addresses.

**Test.** `ConfigTest.noCommentBeginsBetweenQuotes` and `namesAWrongLineAndItsFix`.
