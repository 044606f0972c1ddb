# `undo` lifted a bar unasked

**Found by.** A model, testing real servers after reading the code.

**How it showed.** A job barred an account by `logonHours`. An undo without `--lift-bars` let it sign in again.

**Cause.** It had its own list of bars, which lacked the hours and the attributes of other servers.

**Fix.** It asks `BarAttributes`: see [one definition](../one-definition-of-barred.md).

**Test.** `BarTableTest.neitherUndoNorRecoverLiftsItUnasked`.
