# `recover` removed a second factor

**Found by.** A model, testing real servers after reading the code.

**How it showed.** Recovering a whole entry removed the token, smart card flag or `logonHours` that it had got since the backup.

**Cause.** It spared only operational and secret attributes.

**Fix.** It asks `BarAttributes`, as `undo` does: see [one definition](../one-definition-of-barred.md).

**Test.** `BarTableTest.neitherUndoNorRecoverLiftsItUnasked`.
