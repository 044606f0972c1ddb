# `follow` of a small 389-ds deletes what a lost right hides

**Found** before release, by a model that tried to break the fix for ["In step"](follow-misses-a-reload-of-389.md) against a real 389-ds. A mistaken `aci` hid one person and the password of another, and both were removed within seconds.

**Cause.** That fix compared everything every 4 s, and a comparison overwrites whatever differs in the cluster.

**Fix.** The old server is [compared with its own last listing](../proof-of-being-in-step.md), and only what has changed there is read.

**Test.** `RelistingsTest`.
