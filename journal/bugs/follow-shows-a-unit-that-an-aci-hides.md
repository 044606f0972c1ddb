# `follow` shows a unit that an `aci` hides

**Found by** a model that tested the cutover and the import against real servers.

**How it showed.** A unit with a denial was added to 389-ds, and everyone read it in Ratchet.

**Cause.** The rules that `follow` translated went nowhere.

**Fix.** It sends the rule ahead of the entry. A denial that no rule can express keeps it out of step until it is accepted.

**Test.** `MirroredReadRulesTest`.
