# `undo` and `recover` refuse a group with an imported loose URL

**Found** before release, by a model that tried to break [the limits on URLs](long-member-urls-kill-every-server.md) on real servers. A job had replaced a dynamic group's URLs, one of which was malformed. Neither command put back anything of the group, so everybody stayed a member. `follow` refused such a group too.

**Cause.** The new check took each value that the entry did not hold for a client's new one.

**Fix.** Operators' commands write what a directory has already held, as an import does, and skip the check. Reads bound their own memory.

The same tester let two sites each add 2.4 MiB to one group. That passed the size at which reads refuse to compile a group, which was the same 4 MiB as the writes' limit, so every read of `memberOf` failed. That size now holds for one URL, whose parsing is what needs the heap, and four times it for a group.

**Test.** `UrlLimitsTest`, for both.
