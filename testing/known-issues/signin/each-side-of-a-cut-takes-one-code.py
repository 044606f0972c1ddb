"""Ann signs in with a one-time code while two sites are cut apart. Someone repeats her
password and code in the other site. (Control: there is no cut.)

Expected (docs/passwords.md): a code works once.

Today: both sign-ins succeed.

Cause: a site that cannot reach the owner spends a code by itself, so that its people can
still sign in.
"""

import hmac
import time

from case import FAULT, case
from entries import PASSWORD, POLICY, add, bind, entry, person, user
from small_lab import Client, small_lab

SECRET = "a-secret-of-20-bytes"


def code_now() -> str:
    digest = hmac.digest(
        SECRET.encode(), (int(time.time()) // 30).to_bytes(8, "big"), "sha1"
    )
    number = int.from_bytes(digest[digest[-1] & 15 :][:4], "big") & 0x7FFFFFFF
    return f"{number % 10**6:06}"


@case
def main() -> tuple[bool, str]:
    ann = person(
        "ann", objectClass=["inetOrgPerson", "extensibleObject"], oathSecret=SECRET
    )
    with small_lab(4, [ann], "--sites=2") as lab:
        lab.save(
            "s0",
            add(entry(POLICY, objectClass="ratchetPolicy", ratchetNeedsCode="TRUE")),
        )
        lab.split() if FAULT else lab.settle()
        # Both tries then fall within one code's life.
        time.sleep(30 - time.time() % 30)
        request = bind(user("ann"), PASSWORD + code_now())
        Client(lab.urls["s0"], 20).must(request)
        second = Client(lab.urls["s1"], 20).answer(request).code
    return second == 49, f"the repeated sign-in gets {second}"
