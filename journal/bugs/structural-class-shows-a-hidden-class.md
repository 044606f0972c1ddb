# The structural class showed a hidden class

**Found by** a model, in black-box testing of real servers.

**How it showed.** A read rule on `objectClass` left `structuralObjectClass` readable.

**Cause.** Only Active Directory's views were hidden with the attributes that they are made from.

**Fix.** `ReadRules` treats it as such a view.

**Test.** `ReadRuleTest.theStructuralClassIsHiddenWithTheClasses`.
