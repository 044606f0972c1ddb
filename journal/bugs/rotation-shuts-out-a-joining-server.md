# A rotation shut out a server that was joining

**Found by** a model, testing the operator's tools on real servers.

**How it showed.** `secret rotate` ran while a fourth server copied the directory. It exited 0 without a word, and that server never opened.

**Cause.** The rotation went by the roster, which a server enters only once it has caught up.

**Fix.** It also looks at the links of the servers that answer, and refuses while one leads to a server that is not in the roster. It cannot include that server, whose admin port only the roster would name. The first version let a host that never finishes joining block every rotation, because `--without` knew only the roster. A model that tried to break the fix found that, and `--without` now takes the address of any link.

**Test.** `JoiningRotationTest`.
