"""An Active Directory domain's passwords last 42 days. A fine-grained password policy
gives those of the group "services" no end. Ann is in that group, and her password is
100 days old. Another such policy asks Bob for 20 characters. The domain is imported and
followed, as docs/cutover.md says. (Control: Ann's password is new, and Bob has no
policy of his own.)

Expected: Ann signs in, as she does at the domain controller. Bob cannot choose a
password of 10 characters, unless the report says that his policy is lost.

Today: Ann is locked for good by "the domain's maxPwdAge". If an administrator unlocks
her, `follow` locks her again at its next comparison. Bob's short password is taken. The
report lists the policies' attributes as unknown, and warns of nothing.

Cause: OldPolicies knows no such object, so OldBars.activeDirectory judges every account
by the domain.

It needs Samba.
"""

import re

from kit.base import BASE, Client, FAULT, Lab, SET, Stop, case, check, policy
from kit.specs import SMALL, Samba, follow


@case
def main():
    old, ann, bob = Samba(), f"CN=ann,CN=Users,{BASE}", f"CN=bob,CN=Users,{BASE}"
    old.tool("user", "create", "ann", old.PASSWORD, days_ago=100 * FAULT)
    old.tool("user", "create", "bob", old.PASSWORD)
    old.tool("group", "add", "services")
    old.tool("group", "addmembers", "services", "ann")
    for name, setting, whom in [("lasting", "--max-pwd-age=0", "services")] + [
        ("long", "--min-pwd-length=20", "bob")
    ] * FAULT:
        old.tool(
            "domain",
            "passwordsettings",
            "pso",
            "create",
            name,
            "1",
            setting,
            "--min-pwd-age=0",
        )
        old.tool("domain", "passwordsettings", "pso", "apply", name, whom)
    with old, Lab(3, file=old.export(), **SMALL) as lab:
        if Client(old.port, ann, old.PASSWORD).code:
            raise Stop("the domain controller refuses Ann")
        admin = lab.admin()
        admin.must(
            SET(policy()[0], ratchetOldDirectory=old.url, ratchetOldPasswordPeriod="0")
        )
        imported = lab.signs_in("s0", ann, old.PASSWORD)
        check(imported == 0, f"after the import Ann gets {imported}")
        admin.must(SET(ann, pwdAccountLockedTime=[]))
        if lab.signs_in("s0", ann, old.PASSWORD):
            raise Stop("an unlock does not let Ann in")
        if (compared := follow(lab, old).once())[0]:
            raise Stop("follow: " + compared[1])
        followed = lab.signs_in("s0", ann, old.PASSWORD)
        check(followed == 0, f"after an unlock and a comparison Ann gets {followed}")
        short = (
            lab.client("s0", bob, old.PASSWORD)
            .do(SET(bob, userPassword="Short-pw-1"))
            .code
        )
        warned = re.search(
            r"(?im)^.*(not carried over|WARNING).*(CN=long|fine-grained|msDS-PasswordSettings|msDS-MinimumPasswordLength)|^made the password policy.*CN=long",
            lab.report,
        )
        check(
            short == (19 if FAULT else 0) or warned,
            f"Bob's password of 10 characters gets {short}, and the report did not warn",
        )
    return f"Ann gets 0 from the domain controller and {followed} from Ratchet; Bob's short password gets {short}"
