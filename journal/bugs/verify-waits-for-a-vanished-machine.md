# `verify` waited in silence for a machine that had vanished

**Found by.** A model, in a trial on separate machines.

**How it showed.** One machine vanished during a comparison. The command printed nothing for four minutes, and was stopped.

**Cause.** A vanished machine closes no connection, and a request that does real work may take five minutes. The command would then have failed as a whole, and lost all that it had compared.

**Fix.** While it waits for a server's work, it asks that server every 2 s whether it is there, and gives up after `--wait` without an answer. After any failure it surveys the cluster, names the servers that no longer serve, and goes on with the others. It then exits 1.

**Test.** `VigilTest`.
