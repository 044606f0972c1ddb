"""No fault. The import has accounts with hashes that are dearer than the server's own:
PBKDF2 of 600,000 rounds, which is common advice, and of 6,000,000. A stranger sends one
wrong password for each of them, and one for an unknown name before and after.

Expected: the refusals take the same time. Here a difference counts only if it is over
100 ms and over a factor of two.

Today: the first refusal of each account takes as long as its hash, and that of the
dearer one always does. In the control the hashes are {SSHA}.

Cause: RefusalTime follows only the hashes that the server has computed in the last ten
minutes, and stops at 1 s.
"""

import base64
import hashlib

from kit.base import BIND, FAULT, Stop, case, check, person, ssha, timed, user
from kit.core import tiny_lab
from kit.sites import steady


def pbkdf2(rounds):
    text = lambda data: base64.b64encode(data).decode().rstrip("=").replace("+", ".")
    return f"{{PBKDF2-SHA256}}{rounds}${text(b'sixteen-byte-slt')}${text(hashlib.pbkdf2_hmac('sha256', b'pw', b'sixteen-byte-slt', rounds))}"


@case
def main():
    hashes = (
        {"usual": pbkdf2(600_000), "dear": pbkdf2(6_000_000)}
        if FAULT
        else {"usual": ssha("pw"), "dear": ssha("pw")}
    )
    with tiny_lab(
        2, entries=[person(uid, userPassword=value) for uid, value in hashes.items()]
    ) as lab:
        steady(lab)
        tries = iter(range(1000))

        def refusal(uid):
            client = lab.client("s0", timeout=60)
            reply, seconds = timed(
                lambda: client.do(BIND(user(uid), f"wrong-{next(tries)}"))
            )
            if reply.code != 49:
                raise Stop(f"a wrong password got result {reply.code}")
            return seconds

        unknown = lambda: sorted(refusal(f"nobody{next(tries)}") for _ in range(3))[1]
        figures = []
        for uid in ("usual", "dear", "dear"):
            usual, took = unknown(), refusal(uid)
            check(
                took < max(usual + 0.1, 2 * usual), f"the refusal of {uid} stands out"
            )
            figures.append(f"{uid} {took * 1000:.0f} ms against {usual * 1000:.0f}")
        if lab.client("s0", user("dear"), "pw", timeout=60).code:
            raise Stop("the dear hash does not sign in")
    return ", ".join(figures)
