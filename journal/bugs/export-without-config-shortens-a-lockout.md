# An export without the configuration shortens a lockout (open)

**Found by** a model, as a lead that another model then reproduced on real servers.

**How it showed.** The policy locked for an hour, and an administrator wrote a `pwdAccountLockedTime` of 10 minutes ago. After `export --no-config` and an import, the account signed in.

**Cause.** Such a lockout has no stored end, and lasts as the policy says. `--no-config` leaves the policy out, so the default of 5 minutes applies.

**Not fixed.** The export could write the end that the policy gives. But `OpenLdapForms` sees only the entry and the schema, and it also serves OpenLDAP consumers, whose copies would then go stale when a policy changes. That was not tried.

**Test.** `known-issues/export-without-config-shortens-a-lockout.py`.
