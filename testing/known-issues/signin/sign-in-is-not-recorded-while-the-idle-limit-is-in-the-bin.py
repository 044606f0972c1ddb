"""The only policy with an idle limit is deleted, Ann signs in, and the policy is undeleted at once.
(Control: she signs in after the undelete.)

Expected: the limit keeps its old start, so her sign-in must count.

Today: it is not recorded, so she becomes dormant as if she had not signed in.

Cause: Policies does not read the recycle bin.
"""

from case import FAULT, case, until
from entries import add, entry, person, user, values
from small_lab import small_lab

IDLE = "cn=idle,cn=config"


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann")]) as lab:
        admin = lab.admin()
        limit = {"ratchetMaxIdle": "3600", "member": user("ann")}
        admin.must(add(entry(IDLE, objectClass="ratchetPolicy", **limit)))
        admin.must(lambda link: link.delete_s(IDLE))
        signed_in = FAULT and until(lambda: lab.signs_in("s0", "ann"))
        lab.must("undelete", IDLE, "--lab", str(lab.root))
        if not (signed_in or until(lambda: lab.signs_in("s0", "ann"))):
            raise RuntimeError("she cannot sign in")
        recorded = until(
            lambda: admin.must(values(user("ann"), "ratchetLastSignIn")), 10
        )
    return bool(recorded), f"her last sign-in is {recorded or 'not recorded'}"
