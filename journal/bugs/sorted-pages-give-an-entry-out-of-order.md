# Sorted pages give an entry out of order

**Found by** a model, reading the manual and the code, and then shown on real servers.

**How it shows.** An entry's key changes between two pages. It comes in its old place, with its new value.

**Cause.** A sort keeps keys and IDs, and reads each entry when it is sent.

**Open.** No fix was built. Its new place may have been passed, so it could only be left out or sent with old values.

**Test.** `known-issues/store/sorted-pages-give-an-entry-out-of-order.py`, expected to fail.
