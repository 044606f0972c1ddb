"""A tool locks Ann's hash with `!`. A portal with the role `proxy` then reads as her, at a
read-only server. (Control: at a full server.)

Expected: authorizationDenied (123), since nobody can act for an account whose password is
locked (docs/security.md).

Today: the read succeeds.

Cause: Redaction blanks a locked hash as it does any other, and Bar.mayHavePassword takes
a blank for a usable password.
"""

from kit.base import ADD, FAULT, READ, SET, case, check, person, role, ssha, team, user
from kit.signin import Tiny, join_read_only
from ldap.controls.simple import ProxyAuthzControl


@case
def main() -> str:
    ann, portal = user("ann"), user("portal")
    with Tiny(entries=[person("ann"), person("portal"), team("clinic", portal)]) as lab:
        lab.admin().must(ADD(role("proxy", portal)))
        lab.admin().must(SET(ann, userPassword="!" + ssha("pw")))
        join_read_only(lab, "clinic")
        pooled = lab.client("r1" if FAULT else "s0", portal, "pw")
        code = pooled.do(READ(ann), ProxyAuthzControl(True, b"u:ann")).code
        check(code == 123, "a proxy acts for an account whose password is locked")
    return f"the portal gets {code}"
