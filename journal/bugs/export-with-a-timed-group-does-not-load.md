# An export with a timed group does not load in OpenLDAP

**Found** by a model that read the code for broken promises, and tried them on real servers. `slapadd` stopped at a group that had once had an end, for its two structural classes.

**Cause.** `OpenLdapForms` turned each of Ratchet's own classes into `organizationalRole`, also the auxiliary `ratchetTimedGroup`. The feed shares that code.

**Fix.** An auxiliary class is left out, like its attribute. An export also leaves out members whose time is up.

**Test.** `ExportedEndsTest`.
