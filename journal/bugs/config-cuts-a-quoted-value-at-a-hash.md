# The configuration file cut a quoted value at `#`, and took two peers for one

**Found by** a model, trying configuration files as users write them.

**How it showed.** `room = "Room #2"` gave the room `"Room`, so two rooms counted as one. `peers = a:1;b:2` was taken for the host `a:1;b`, which never answers.

**Cause.** `Config.readFile` cut the comment before it looked for quotes. `Values.endpoint` refused only a slash or a space in a host.

**Fix.** No comment begins before the closing quote. A first try took the last quote of the line for that, and so joined a comment that ended in a quote to its setting. A model caught that on a real server. A host may have only the characters of names and IP addresses.

**Test.** `ConfigTest.noCommentBeginsBetweenQuotes` and `namesAWrongLineAndItsFix`.
