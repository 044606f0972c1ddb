# A site of two saves nothing if one server was stopped as the cut began

**Found by** a model, in black-box testing of real servers.

**How it shows.** The server starts again during the cut. Both are then up, and the site saves nothing until the heal.

**Cause.** Its mate has replaced it as a witness, and needs the voters to take it back.

**Open.** [The standby witness](../standby-witness.md#what-no-rule-can-do) says what any other rule would cost.

**Test.** `known-issues/leases/site-of-two-saves-nothing-if-one-was-stopped-as-the-cut-began.py`, expected to fail.
