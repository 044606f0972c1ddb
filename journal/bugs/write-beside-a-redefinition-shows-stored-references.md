# A value written beside a redefinition showed as a stored reference

**Found by** a model, trying to break an earlier fix on real servers.

**How it showed.** One connection redefined an unused DN attribute as text while another gave it its first value. Both succeeded in 39 of 40 tries, and the value showed as `ratchet-entry=NUMBER`.

**Cause.** Neither write counted the other among the changes that make it start again.

**Fix.** The redefinition depends on the attribute's values, and a bound value of an attribute that is not built in depends on the definitions. Across a partition both are saved, and [the value shows as a name](definition-changed-in-a-cut-shows-stored-references.md).

**Test.** `NamedValuesTest.ofARedefinitionAndAFirstValueOnlyTheEarlierIsSaved`.
