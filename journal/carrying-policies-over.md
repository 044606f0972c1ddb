# What an import makes of policies, dynamic groups and repeated definitions

**Status:** partly replaced by [Dynamic groups are a view of the caller's](dynamic-groups.md).

## The problem

[An import judged each account once](what-an-import-bars.md) and then forgot the old policy, so no password expired again and one character was long enough.
It also barred accounts that the old server admitted, left dynamic groups empty, and dropped a site's own `automountMap` without a word.

## Asking slapd

We had read the policy draft, and slapd does something else. Eleven policies times nine account states were put to slapd 2.5.13, and then to an import of its export:

| We had assumed | slapd |
|---|---|
| A lock holds whatever the policy | Without `pwdLockout: TRUE` it ignores every lock, the permanent one and `pwdMaxIdle` too |
| `pwdReset` forces a change | Only with `pwdMustChange: TRUE` |
| A lock that is dated ahead holds now | It begins then |
| Kerberos attributes bar a bind | It reads none of them |

The import now agrees in 93 of the 99. The other six name a policy that is not in the file, and slapd then admits even an ended account. We keep those bars,
because a file cannot show whether the policy was deleted or only left out, and `ratchet follow` may lack the right to read it.

## Policies

An old account names its policy, and a new policy lists its members. The import gathers those names in memory, which costs about 100 bytes for each account that
has a policy other than the default. Honouring `pwdPolicySubentry` at each sign-in would cost no memory, but would be a second way to give out policies.

A group's policy states every setting, or the general one would fill its gaps and lock a service account that was exempt. The general policy keeps our
own lockout if the old server had none.

## Dynamic groups

| Option | Verdict |
|---|---|
| Only warn | The group is empty, and a group that denies access then admits everyone |
| Compute members at each read | A feature of its own, on the hottest path |
| Find such groups first, as with policies | Groups come last in an export, so every such import would start three times |
| **Hold them back, and read the file once more** | Chosen. The members are those of that moment, and the report says so |

## A built-in name, defined again

To replace a built-in class would break what the manual promises of it, and stock files repeat most classes with small differences. So the class is *widened*: it takes the
entries of both definitions. With OpenLDAP's four usual files nothing is widened, and with the 36 of 389 Directory Server nine classes are. An attribute's rule is part of stored
keys, so there the built-in definition stands, and the report names the difference.

We read the schema files in Debian's packages of FreeRADIUS, autofs, 389 Directory Server, MIT Kerberos, Heimdal, Samba, sudo and GOsa. Those for OpenLDAP and 389 load, given the files that they build on,
apart from one whose LDIF is broken. Those for eDirectory and IBM's server do not.

## Second factors

An import kept `oathTOTPToken` as plain text, so the password alone signed in. To disable such accounts would leave a later write of that attribute without effect,
so [the sign-in reads it](foreign-state.md) and the import only reports it. FreeIPA's setting for all users lies in one entry that no sign-in reads, so its accounts are disabled.
That includes those who have no token yet, whom FreeIPA admits: tokens are entries of their own, and an export may lack them.
