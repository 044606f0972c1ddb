# The help desk does not find a person who was deleted with her unit

**Found by** a model, using the page in a browser.

**How it shows.** After a tree delete, a search among the deleted finds nobody of that unit.

**Cause.** The recycle bin lists a tree delete by its top.

**Open.** No fix was tried. The page could not undelete her alone either, since her parent is gone.

**Test.** `known-issues/desk/person-who-was-deleted-with-her-unit-is-not-found.py`, expected to fail.
