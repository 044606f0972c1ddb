# A read rule hid nothing if another site had renamed its attribute

**Found by** a model, reading [the fix for renamed attributes](renamed-attribute-escapes-its-read-rule.md).

**How it showed.** One server renamed `salary` to `pay`, while another added a rule on `salary`. Once they met, every account could read `pay`.

**Cause.** A rule knows an attribute by a name, and the refusal that keeps the name needs both writes on one server.

**Fix.** A rule whose name has lost its definition also hides [whatever has that definition's OID or other names](../former-definitions.md).

**Test.** `WriteEffectsTest.aRuleHidesAnAttributeThatAnotherSiteHasRenamedAndDoesNotOpenIt`.
