# Each side of a cut takes a one-time code

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** A password and code that were used in one site sign in again in the other.

**Cause.** A site that cannot reach the owner spends a code by itself.

**Open.** The only exact rule would refuse every code in a cut-off site. See [one-time codes](../one-time-codes.md).

**Test.** `known-issues/signin/each-side-of-a-cut-takes-one-code.py`, expected to fail.
