# A pipelined unicodePwd was checked against the old password

**Found by** a model, in black-box testing of real servers.

**How it showed.** A reset and then a change through `unicodePwd` got noSuchAttribute (16).

**Cause.** The pipeline took only `userPassword` for a password.

**Fix.** `AttributeType.isPassword` knows both.

**Test.** `FootprintTest`.
