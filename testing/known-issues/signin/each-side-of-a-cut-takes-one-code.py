"""Ann signs in with a one-time code while two sites are cut apart. Someone repeats her
password and code in the other site. (Control: there is no cut.)

Expected (docs/passwords.md): a code works once.

Today: both sign-ins succeed.

Cause: a site that cannot reach the owner spends a code by itself, so that its people can
still sign in.
"""

import hmac
import time

from kit.base import ADD, BIND, FAULT, Stop, case, check, person, policy, user
from kit.signin import Tiny

SECRET = b"a-secret-of-20-bytes"


def code_now() -> str:
    digest = hmac.digest(SECRET, (int(time.time()) // 30).to_bytes(8, "big"), "sha1")
    number = int.from_bytes(digest[digest[-1] & 15 :][:4], "big") & 0x7FFFFFFF
    return f"{number % 10**6:06}"


@case
def main() -> str:
    ann = person("ann", objectClass=["inetOrgPerson", "extensibleObject"])
    ann[1]["oathSecret"] = SECRET
    with Tiny(4, sites=2, entries=[ann]) as lab:
        lab.admin().must(ADD(policy(ratchetNeedsCode="TRUE")))
        lab.split() if FAULT else lab.settle()
        time.sleep(
            30 - time.time() % 30
        )  # Both tries then fall within one code's life.
        request = BIND(user("ann"), "pw" + code_now())
        first, second = (lab.client(name).answer(request).code for name in ("s0", "s1"))
        if first:
            raise Stop(f"her own sign-in gets {first}")
        check(second == 49, "the code works twice")
    return f"the repeated sign-in gets {second}"
