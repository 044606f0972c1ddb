# A restarted first server never founded the cluster

**Found by** a model, reading the code, and then shown on real servers. It was a known issue.

**How it showed.** With `token = none`, a first server that restarted before a second one had joined waited for voters that did not exist.

**Cause.** Nothing told that restart from a revert to before the first join.

**Fix.** The first start leaves [a note in memory](../founding-ticket.md), which founding empties. A restart that finds the note whole may found. A reboot with no lasting token, a move or a `chown` still needs `init --keep-entries`.

**Test.** `FirstStartTest.aFounderThatRestartedAloneWithNoTokenStillFounds`.
