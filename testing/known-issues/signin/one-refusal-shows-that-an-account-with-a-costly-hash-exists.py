"""No fault. The import has accounts with hashes that are dearer than the server's own:
PBKDF2 of 600,000 rounds, which is common advice, and of 6,000,000. A stranger sends one
wrong password for each of them, and one for an unknown name before and after.

Expected: the refusals take the same time. Here a difference counts only if it is over
100 ms and over a factor of two.

Today: the first refusal of each account takes as long as its hash, and that of the
dearer one always does. In the control the hashes are {SHA}.

Cause: RefusalTime follows only the hashes that the server has computed in the last ten
minutes, and stops at 1 s.
"""

import base64
import hashlib
import time
from statistics import median
from uuid import uuid4

from case import FAULT, case
from entries import PASSWORD, bind, person, user
from small_lab import Client, small_lab

SALT = b"sixteen-byte-slt"


def pbkdf2(rounds: int) -> str:
    digest = hashlib.pbkdf2_hmac("sha256", PASSWORD.encode(), SALT, rounds)
    texts = (
        base64.b64encode(data, b"./").decode().rstrip("=") for data in (SALT, digest)
    )
    return f"{{PBKDF2-SHA256}}{rounds}$" + "$".join(texts)


@case
def main() -> tuple[bool, str]:
    people = [
        person(uid, userPassword=pbkdf2(rounds)) if FAULT else person(uid)
        for uid, rounds in (("usual", 600_000), ("dear", 6_000_000))
    ]
    with small_lab(2, people) as lab:

        def refusal(uid: object) -> float:
            client, began = Client(lab.urls["s0"], 60), time.monotonic()
            assert client.do(bind(user(str(uid)), str(uuid4()))).code == 49
            return time.monotonic() - began

        times = [
            (uid, median(refusal(uuid4()) for _ in range(3)), refusal(uid))
            for uid in ("usual", "dear", "dear")
        ]
        Client(lab.urls["s0"], 60).must(bind(user("dear"), PASSWORD))
    return (
        all(took < max(unknown + 0.1, 2 * unknown) for _, unknown, took in times),
        ", ".join(
            f"{uid} {took * 1000:.0f} ms against {unknown * 1000:.0f}"
            for uid, unknown, took in times
        ),
    )
