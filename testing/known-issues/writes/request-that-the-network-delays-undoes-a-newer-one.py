"""A job's write stays in the network for four seconds. Meanwhile another client replaces
the same value, and gets success. (Control: the job's write arrives first.)

Expected (docs/guarantees.md): a saved write is not undone by an older one.

Today: the job's value stays.

Cause: an LDAP request carries no date. A server dates it by when it could first have read
it, and cannot know how long it was on its way.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from case import FAULT, case
from entries import ADMIN, person, replace, user, values
from relay import Relay
from small_lab import PORT, signed_in, small_lab

ANN = user("ann")


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann")]) as lab, ThreadPoolExecutor() as pool:
        relay = Relay(PORT + 5000, lab.port("s0"))
        desk = lab.admin()
        job = signed_in(f"ldap://127.0.0.1:{PORT + 5000}", ADMIN, lab.password())
        relay.delay = 4 if FAULT else 0
        sent = pool.submit(job.do, replace(ANN, title="older"))
        time.sleep(3)
        desk.must(replace(ANN, title="newer"))
        code = sent.result().code
        (title,) = desk.must(values(ANN, "title"))
    return title == "newer", f"the job's write gets {code}, and the title is {title}"
