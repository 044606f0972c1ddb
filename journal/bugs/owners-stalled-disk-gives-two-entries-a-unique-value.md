# An owner's stalled disk gave two entries a unique value

**Found by.** A model, testing real servers after reading the code.

**How it showed.** After a change of owners, two servers that had always reached each other both accepted one address.

**Cause.** The deposed owner refused its waiting writes with the message for an owner that is out of reach. Their servers then checked by themselves.

**Fix.** That refusal has its own message, and reaches the client.

**Test.** `OwnerRouteTest.aDeposedOwnersRefusalIsNoLeaveToCheckAlone`.
