# An export with a group of two classes did not load with `slapadd`

**Found by** a model, testing exports against a real slapd.

**How it showed.** `slapadd` stopped at a `groupOfNames` that was a `posixGroup` too.

**Cause.** In OpenLDAP's `nis` schema both classes are structural. The manual said that this schema was enough.

**Fix.** None in the code. Any form that `nis` takes would drop the group's number or its members. The manual now names the `rfc2307bis` schema, which such groups need on any OpenLDAP server.
