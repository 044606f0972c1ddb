# A banned password with a stray space banned nothing

**Found by** a model, in black-box testing of real servers.

**How it showed.** Lines that ended in a space or a CR, or began with a byte order mark, were saved and had no effect.

**Cause.** The check compared text in its own way.

**Fix.** It uses the attribute's matching rule.

**Test.** `StrongSignInTest.whatDoesNotShowInABannedPasswordIsNoPartOfIt`.
