"""Ann's token has a drift of five steps. After a backup its secret is overwritten by mistake, and
`ratchet recover` puts back the secret and the drift. (Control: the token has no drift.)

Expected: the attributes are as in the backup, so her device's codes work again.

Today: every right code gets (49), and counts towards a lockout.

Cause: Token.hasVoidDrift ignores a drift that is older than the secret. The live drift has the
backup's value, so recover writes only the secret.
"""

import hmac
import time

from kit.base import FAULT, SET, Lab, Stop, case, check, person, temp, user
from kit.signin import Tiny, set_policy

SECRET = "o" * 20
DRIFT = 5 if FAULT else 0


def signs_in(lab: Lab, ahead: int) -> int:
    step = int(time.time()) // 30 + DRIFT + ahead
    mac = hmac.digest(SECRET.encode(), step.to_bytes(8, "big"), "sha1")
    number = int.from_bytes(mac[mac[-1] & 15 :][:4], "big") & 0x7FFFFFFF
    return lab.signs_in("s0", user("ann"), f"pw{number % 10**6:06}")


@case
def main() -> str:
    ann, file = user("ann"), temp() / "backup"
    token = {"oathSecret": SECRET, "oathTOTPTimeStepDrift": str(DRIFT)}
    classes = ["inetOrgPerson", "extensibleObject"]
    with Tiny(entries=[person("ann", objectClass=classes, **token)]) as lab:
        admin = lab.admin()
        set_policy(admin, ratchetNeedsCode="TRUE")
        if signs_in(lab, 0) or lab.command("backup", file)[0]:
            raise Stop("her device does not work, or the backup fails")
        admin.must(SET(ann, oathSecret="n" * 20))
        report = lab.command("recover", file, ann, "--attribute", ",".join(token))[1]
        if admin.get(ann, "oathSecret") != {"oathsecret": [SECRET]}:
            raise Stop("recover: " + report)
        code = signs_in(lab, 1)
        check(not code, "a right code is refused")
    return f"after the recovery a right code gets {code}"
