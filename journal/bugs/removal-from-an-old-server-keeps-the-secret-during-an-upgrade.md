# A removal from a server of 0.6.0 kept the secret during an upgrade

**Found by** a model, in black-box testing of real servers.

**How it showed.** Once one server was upgraded, the `remove` of 0.6.0 exited 0 with the secret unchanged, and its `secret rotate` failed with "the request lacks the field sealed".

**Cause.** That new field of a rotation's step could be null, and a server refuses every request with a null field. So it also refused this release's own step for a server without a key.

**Fix.** The field is empty when it is missing. The other requests that have gained fields since 0.6.0 already did that.

**Test.** `OwedRotationTest.aStepIsTakenInTheFormThatTheLastReleaseSends`.
