# `follow` left some dynamic groups without members

**Found by** a model, trying to break `follow` against a real slapd.

**How it showed.** A group whose search URL was in an attribute of the site's own had no members in the cluster, and `follow` said "In step". 0.4.0 copied them. With OpenLDAP's `dyngroup.schema` imported, the members of every `groupOfURLs` were refused, also by 0.4.0.

**Cause.** [Reading entries as stored](follow-keeps-leaver-in-nested-group.md) made `follow` ask for computed members only where it saw `memberURL` or `labeledURI`. And `groupOfURLs` does not allow `member`, since slapd never stores one there.

**Fix.** A URL in any attribute counts. The old server's configuration would say which attribute it is, but the following account cannot read it. A dynamic group gets `extensibleObject` if the schema would refuse it otherwise. Skipping the schema check was rejected, since nobody could then edit the members after the switch.

The first fix knew only `ldap:///`. A model that tried to break it found that slapd also takes `ldaps:///`, `ldapi:///` and `<URL:ldap:///...>`, and these now count too.

**Test.** `DynamicGroupsTest`, and `FollowTest.aDynamicGroupGetsItsMembersWhateverHoldsItsUrlAndWhateverItsClassAllows`.
