# The feed could mix two moments of a group

**Found by** a model, reading the code.

**How it showed.** It was not seen on real servers. In a test, a group came with its old `ou` and its new member, though one modify had set both.

**Cause.** The record was read when the entry was found, and its members when it was sent. The next round put that right.

**Fix.** `FeedView.read` reads both again at one moment, and checks that the entry is still in the result.

**Test.** `PlainDeliveryTest`.

**Cost.** A second read of each entry that is sent. It was not measured.
