# A test relied on how far ldapsearch scrolls

**Found by** the test suite on a new machine, and traced by a model.

**How it showed.** `VirtualListTest` failed on a new machine, with no change to the project.

**Cause.** It pressed Enter for the next window. OpenLDAP 2.5.21's `ldapsearch` then asks for position 7, where the test expected 6. The server answered rightly.

**Fix.** The test types the window out, and expects the same entries and positions as before.

**Test.** `VirtualListTest.ldapsearchScrollsAndIsToldOfMistakes`.
