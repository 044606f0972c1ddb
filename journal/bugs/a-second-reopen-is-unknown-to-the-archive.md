# A second `reopen` of the same old disks looks like the first to the archive

**Found by** a model, on real servers. **Open.**

All disks were put back and reopened, and the archive began anew. The same snapshots were put back and reopened again, and the power was cut a second later. The servers stayed closed, with the advice to restore or reopen.

**Cause.** The archive knows a history by its epoch and its last round of reopening. Both reopenings were round 1, so it takes the second for a loss of saved writes. It holds on to the first history for ten seconds before it begins anew.

**Not tried.** A history could be named by the servers that reopened it, as the fence does.
