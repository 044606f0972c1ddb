# An index that was built while a mount waited missed its entries

**Found by.** A model, listing [what outdates each cache](../what-outdates-a-cache.md).

**How it showed.** In a unit test, a server prepared a mount, then got an index that the layers had too, and was searched by it. After the mount the search still found nothing. It was not tried on real servers.

**Cause.** The preparation keeps the terms that the layers will outdate out of the cache, but knows only the indexes of that moment.

**Fix.** If the indexes have changed since, the mount empties the cache.

**Test.** `MountTest.anIndexThatIsBuiltAfterItsPreparationShowsItsKeys`.
