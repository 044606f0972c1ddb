# During an upgrade, a read-only server refused a client's own pipeline

**Found by.** A model, testing real servers after reading a fix. No release had the bug.

**How it showed.** A lone client pipelined 100 replaces of a title. While another site still ran 0.6.0, 97 got unavailable (52).

**Cause.** A read-only server does not know the cluster's format, and always sent a write's date. Its source used that, though its changes could not say theirs, so the client's earlier ones seemed newer.

**Fix.** The server that takes a passed-on write uses its [date](../one-date-for-a-write.md) only from format 5 on.

**Test.** `RemoteRequesterTest`.
