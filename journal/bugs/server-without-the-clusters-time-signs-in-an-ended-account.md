# A server without the cluster's time signed in an account that had ended

**Found by** a model, testing real servers whose clocks it set or slewed.

**How it showed.** Two of three servers came back from a power cut, one of them a day slow. That one signed in an account which had ended meanwhile.

**Cause.** Only writes asked whether the time was known.

**Fix.** A sign-in that depends on the time gets busy (51) there, and others go on. See [a server without the time](../without-the-time.md).

**Test.** `UnknownTimeTest`.
