# The help desk could not reset someone who reads no more than it does

**Found by** a model that tested [an earlier fix](help-desk-reads-what-a-rule-hides.md) on real servers. That fix caused it.

**How it showed.** One rule showed home phones to the personnel office, and another to the help desk. The help desk's reset of a clerk got (50).

**Cause.** The check compared which rules admit the two, and not what the rules show.

**Fix.** `ResetCheck` lets other rules make up for one that does not admit the delegate, attribute by attribute and scope by scope.
A wider scope or a supertype does not count, since the narrower rule overrules it.
Nor does a scoped rule that admits the account too: each scoped rule hides orphans from outsiders, so that account could read them and the delegate could not.

**Test.** `WriteEffectsTest.anotherRuleMayShowTheDelegateTheSame`

**Cost.** The check reads the rules and not the entries. So it also refuses where the account could read more only in entries that do not exist yet.
