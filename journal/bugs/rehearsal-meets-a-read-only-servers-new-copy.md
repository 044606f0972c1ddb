# The rehearsal of an upgrade meets a read-only server's new copy

**Found by** one run of the tests, in which a search of the last step could not connect.

**Cause.** Within a minute of format 6, each read-only server fetches a new copy, and closes its port once to switch to it. One did so 32 s after the new format, in the second of that search. The script had never waited for it.

**Fix.** The script waits until both read-only servers serve their new copies, before it last compares them. So it now also shows that they fetch one, and that it is right.
