# Damage behind the gate was never found

**Found by.** A model, while it wrote a test on real servers.

**How it showed.** Of two damaged servers, one had found its damage. The other waited for it at its gate, and gave it one bad copy after another.
Neither served, and they exchanged no tables.

**Cause.** Only a serving server scrubbed its files.

**Fix.** A server also begins to scrub once it has given a copy.

**Test.** `DamageTest.damageThatPassesOnEveryServerNeedsNoOperator`.
