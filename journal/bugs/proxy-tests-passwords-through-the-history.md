# A proxy tested passwords through the history

**Found by** a model, in black-box testing of real servers.

**How it showed.** A portal sent candidates for an account's password in modifies that were bound to fail. The right one got another code, and no guess was counted.

**Cause.** The history's refusal came before the write's other checks.

**Fix.** It comes last. A wrong guess that passes them all becomes the password, so it is seen and cannot be repeated.

**Test.** `PasswordHistoryTest.aWriteThatFailsAnywayTellsNothingOfIt`.
