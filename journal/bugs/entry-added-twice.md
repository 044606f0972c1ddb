# An entry that is added twice

## What went wrong

Both sides of a cut made `ou=people` at its first use. One added a user below it, and the other deleted it again. After the heal, two servers showed the user in LostAndFound, and two did not show it at all.

## The cause

An entry that brings its entryUUID gets an ID that follows from it, so that two servers which add it add the same entry. `recover` can also use an ordinary ID again. But the live path still took every add for the entry's first:

- It did not look for stored children, or groups, of an entry that one batch added and deleted.
- It took a parent that the batch added for live, though the store had its delete.
- A later add also sets the name. Neither the live path nor a mount took that for a rename, so children kept their old DNs in the cache, and a cycle went unnoticed. We found this one while writing the tests.

## The fix

The live path asks the store about every add, and one of an entry that it holds counts as a rename too. A mount has millions of adds, and already takes any name for changed, so it asks only which of them have children, and whether a new parent is its own ancestor.
Our first fix went by the form of the ID, and missed `recover`. `AddedTwiceTest` has each case on both paths.
