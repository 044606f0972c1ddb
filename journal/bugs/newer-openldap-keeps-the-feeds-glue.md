# A newer OpenLDAP kept the feed's glue

**Found by** the test suite on a new machine, and traced by a model.

**How it showed.** With OpenLDAP 2.5.21, `OpenLdapConsumerTest` found glue after every rename. Once a real unit was missing from the consumer too. The code from before these fixes left the same glue.

**Cause.** That release finds glue absent from a whole result, or named in a set of deleted IDs, and does not delete it. The feed removed its shelves, placeholders and decoy in those two ways. We infer that the missing unit came from the decoy, without which OpenLDAP's next delete takes a parent too.

**Fix.** Glue is swept in every pass, [by way of a decoy](openldap-consumer-fails-at-a-delete-of-glue-with-children.md). That also removed the extra phase after a filtered whole result. Glue from a pass that was cut short now stays, with or without a filter.

**Test.** `OpenLdapConsumerTest.aDeletedTreeLeavesNoGlue` and `wholeResultsLeaveNoGlueDespiteAFilter`.
