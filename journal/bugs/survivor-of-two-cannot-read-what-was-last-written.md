# The survivor of two cannot read what was last written

**Found by** a model, in black-box testing of real servers.

**How it shows.** One server of two crashes under writes. The other says busy (51) about the entries that were being written, and to long searches.

**Cause.** A change counts as common only once the mate says that it shows it, and a list of two cannot shrink without both voters.

**Open.** [The survivor of two](../survivor-of-two.md) argues that no rule lets either server answer and keeps reads from going backward.

**Test.** `known-issues/leases/survivor-of-two-cannot-read-what-was-last-written.py`, expected to fail.
