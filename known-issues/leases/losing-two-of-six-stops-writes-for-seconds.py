"""One site of six, with a client that writes through s0 and one that reads the same entry
on s1. The two witnesses of another server are killed at once, as when a host with two
of the six fails.

Expected: that is a third of the members, so writes wait once, for up to 0.2 s. The case
allows 1.5 s.

Today: every write of the site waits for over 3 s, and so does every read of what is
being written. The control kills two neighbours on the ring.

Cause: a server shows nothing without a witness, so the one between the two dead ones
cannot vouch, and three of six are no quorum. Witnesses.isHealthy keeps a witness for 3
s even if its port refuses connections, and the server without witnesses counts as
present, so MemberChoice.best sees no urgency.
"""

import re
import time

from kit.base import (
    FAULT,
    READ,
    Stop,
    case,
    check,
    person,
    timed,
    together,
    until,
    user,
)
from kit.core import tiny_lab
from kit.restores import names
from kit.sites import Writes


@case
def main():
    with tiny_lab(6, entries=[person("s0")]) as lab:
        together(lab.admin, lab.ports)
        witnesses = lambda name: sorted(
            names(lab, re.findall("witnesses: (.*)", lab.log(name))[-1].split(", "))
        )
        if not until(
            lambda: [witnesses(f"s{n}") for n in range(6)]
            == [sorted(f"s{(n + d) % 6}" for d in (1, -1)) for n in range(6)],
            30,
        ):
            raise Stop("the witnesses are not the ring's neighbours")
        time.sleep(5)
        with Writes(lab, ["s0"], 0.02) as writes:
            reader, reads = lab.admin("s1"), []
            time.sleep(2)
            began = time.time()
            lab.kill(*(("s2", "s4") if FAULT else ("s2", "s3")))
            while time.time() < began + 8:
                reply, seconds = timed(lambda: reader.do(READ(user("s0"), "title")))
                reads.append(seconds)
                time.sleep(0.01)
        longest = max(
            seconds for _, at, seconds, _, _ in writes.seen if at + seconds > began
        )
    check(longest < 1.5, "writes waited far longer than 0.2 s")
    return f"the longest write took {longest:.2f} s, and the longest read {max(reads):.2f} s"
