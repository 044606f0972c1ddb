# Both sides of a cut give out one unique value

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** Each site gives one `mail` to another person, and both keep it after the heal.

**Cause.** A server that has had no line to the owner for 10 s checks by itself.

**Open.** The only exact rule would refuse every new account in a cut-off site. See [unique values](../unique-values.md).

**Test.** `known-issues/writes/both-sides-of-a-cut-give-one-unique-value.py`, expected to fail.
