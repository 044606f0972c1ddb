# Ended runs stayed on the heap for ten seconds

**Found by** a model, rerunning the cases.

**How it showed.** The case [`token-changes-exhaust-the-heap`](token-changes-exhaust-the-heap.md), which had passed, ran out of memory at the 96th of 100 token changes in a minute.

**Cause.** The thread that looks for a twin cluster slept for 10 s, and so kept its ended run, about 12 MB. A heap dump showed that as the only path to each of six ended runs. The case had passed while its rounds were slower. No release has the bug.

**Fix.** The run ends that thread as it closes. The same dump then showed no ended run.

**Test.** `TwinWatchTest`.
