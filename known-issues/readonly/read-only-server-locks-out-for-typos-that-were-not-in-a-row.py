"""`pwdMaxFailure` is 3. Three times, Ann mistypes her password at a read-only server that has
its source, and then signs in at a full server. A portal then acts for her at the read-only
server. (Control: her right sign-ins are at the read-only server.)

Expected: only wrong passwords "in a row" lock, and they count on all servers together. A
read-only server has a lockout of its own only while it is cut off (docs/read-only.md).

Today: it locks her out by itself. Her open connection there gets (50), and the portal (123),
though her entry shows no lock. With `pwdLockoutDuration: 0` no time ends that.

Cause: SignIns.ofOwn counts each wrong password locally too, and only a sign-in that passes
through this server ends that count (ReadOnlyAccounts.noteSignInElsewhere).
"""

from kit.base import ADD, FAULT, READ, Stop, case, check, person, role, team, user
from kit.reports import join_read_only
from kit.signin import Tiny
from kit.specs import set_policy
from ldap.controls.simple import ProxyAuthzControl


@case
def main() -> str:
    ann, portal = user("ann"), user("portal")
    with Tiny(entries=[person("ann"), person("portal"), team("clinic", ann)]) as lab:
        set_policy(lab.admin(), pwdMaxFailure="3", pwdLockoutDuration="0")
        lab.admin().must(ADD(role("proxy", portal)))
        join_read_only(lab, "clinic")
        hers = lab.client("r1", ann, "pw")
        for n in range(3):
            lab.signs_in("r1", ann, f"typo{n}")
            if lab.signs_in("s0" if FAULT else "r1", ann):
                raise Stop("her right password is refused")
        as_ann = ProxyAuthzControl(True, b"u:ann")
        own = hers.do(READ(ann)).code
        proxied = lab.client("r1", portal, "pw").do(READ(ann), as_ann).code
        check(own == proxied == 0, "an account that is not locked is refused")
    return f"her connection gets {own}, and the portal {proxied}"
