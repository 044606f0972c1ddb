# Other servers' bars take effect, or are refused

**Status:** partly replaced by [Active Directory's attributes are views](active-directory-views.md).

## The problem
Only the import read `userAccountControl` and its like. A later write of 514 succeeded, and the leaver went on signing in. An imported second factor was ignored.
A policy with the class `pwdPolicy` took `pwdSafeModify`, and `nsAccountLock: yes` disabled nobody.

## Options
| Option | Verdict |
|---|---|
| Read every such attribute at each sign-in | For bars, no. An operator who enabled an imported account by deleting `nsAccountLock`, as the manual said, would find it barred after the upgrade. And there would be two states, either of which an administrator has to find. |
| Refuse them all | Keycloak's Disable and a Kerberos server's ordinary writes would fail. |
| **Translate a write into the one state, in the same change** | Chosen for bars: `StateViews`. |
| **Read at each sign-in** | Chosen for second factors and `logonHours`, which have no form in that state: `SignInTerms`. As a disable, a factor would be lost by enabling the account. |
| **Refuse** | Chosen for policies: `EffectCheck`. A value that says what Ratchet does anyway passes, because an OpenLDAP consumer needs its policy entry among the data. |

`ForeignAttributes` is the one table of which attribute gets what.

- A tool changes one flag of `userAccountControl` by writing all of them back. With a stale 512 it would enable a leaver. So a write of `nsAccountLock` rewrites that flag.
  This stands in for deriving the attribute on reading.
- A Kerberos server writes "never expires" for each new principal, and deletes its attributes with the principal. Taken as views, both would lift an operator's bar.
  So they lift only the bar that their own earlier value stood for.
- `recover` and `follow` copy the state itself, and are not translated.

## What it costs
A sign-in walks the entry's attribute names once more. Scripts that set policy attributes which did nothing now get an error.
