"""`follow` follows a domain, which also checks first sign-ins. Two accounts there have
pwdLastSet 0, as a reset with "must change at next logon" leaves it. Ward's password
never expires, so the domain lets it in, and its sign-in at Ratchet stores the password.
Ann gets a password by a reset in Ratchet. The domain's help desk then resets both
again, with "must change at next logon". (Control: without it.)

Expected: the change there removes the stored passwords, so the earlier ones are
refused, and Ward's new one works.

Today: `follow` says "In step", but both earlier passwords still sign in at Ratchet, and
Ward's new one is refused. A new comparison does not mend it.

Cause: UnreadablePasswords.spare sees a change of password only as a difference in
pwdLastSet, which is 0 before and after. FirstSignIns.ask stores a password although
that value is 0. The domain's msDS-KeyVersionNumber would tell.

It needs Debian's Samba (samba, samba-ad-provision, samba-dsdb-modules,
samba-vfs-modules).
"""

import time

from kit.base import ADD, BASE, Client, FAULT, Lab, SET, Stop, case, check, until
from kit.following import FOLLOWING
from kit.specs import Samba, follow, set_policy

ANN, WARD, FIRST, SECOND = (
    f"CN=Ann,CN=Users,{BASE}",
    f"CN=Ward,CN=Users,{BASE}",
    "First-pw-123!",
    "Second-pw-123!",
)


def quoted(password):
    return f'"{password}"'.encode("utf-16-le")


@case
def main():
    with Samba() as old:
        root = old.root()
        for dn, name, flags in (ANN, "ann", "512"), (WARD, "ward", "66048"):
            root.must(
                ADD(
                    (
                        dn,
                        {
                            "objectClass": "user",
                            "sAMAccountName": name,
                            "unicodePwd": quoted(FIRST),
                            "userAccountControl": flags,
                        },
                    )
                )
            )
            root.must(SET(dn, pwdLastSet="0"))
        with Lab(2, file=old.export(), **FOLLOWING) as lab, follow(lab, old) as command:
            set_policy(
                lab.admin(), ratchetOldDirectory=old.url, ratchetOldPasswordPeriod="0"
            )
            lab.admin().must(SET(ANN, userPassword=FIRST))
            if not until(lambda: lab.signs_in("s0", WARD, FIRST) == 0, 10, 2):
                raise Stop("the first sign-in fails")
            root.save(
                [
                    SET(
                        dn,
                        unicodePwd=quoted(SECOND),
                        **{"pwdLastSet": "0"} if FAULT else {},
                    )
                    for dn in (ANN, WARD)
                ],
                1,
            )
            time.sleep(15)
            if not until(command.in_step, 30) or command.once()[0]:
                raise Stop("follow is not in step: " + command.last())
            tries = [(ANN, FIRST), (WARD, FIRST), (WARD, SECOND)]
            at = lambda port: [
                Client(port, dn, password).code for dn, password in tries
            ]
            if at(old.port) != [49, 49, 0]:
                raise Stop(f"the domain answers {at(old.port)}")
            codes = at(lab.ports["s0"])
            check(
                codes == [49, 49, 0],
                "Ratchet has kept the passwords from before the reset",
            )
    return "Ann's earlier password gets {}, Ward's gets {}, and Ward's new one gets {}".format(
        *codes
    )
