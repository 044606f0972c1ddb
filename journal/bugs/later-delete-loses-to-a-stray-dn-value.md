# A later delete lost to a value that another site stored as a reference

**Found by** a model, trying to break the fix for changed definitions on real servers. 0.4.0 did not have the bug.

**How it showed.** One site made a DN attribute text during a cut, and removed a value. The other site's earlier add of it held. So did an add as text against a later removal as a DN.

**Cause.** One site stores an ID, and the other text. A server ended only the forms that it had.

**Fix.** Where an attribute is not built in, the removal of a value that is a DN of this directory goes for both forms. Hiding the other form as it is read was not built: text does not say which entry it meant, once names have changed.

**Test.** `RedefinedNamesTest.aLaterDeleteEndsTheValueInTheOtherSitesForm`. Two tests beside it check that the second removal ends nothing else.

**Cost.** One more removed value in the entry for each such removal.
