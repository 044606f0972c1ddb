"""s0 and s2 are one site, and s1 is another. All three lose power, and s2 stays down.

Expected: s0 is half of its site and reaches most voters, so it goes on.

Today: it says busy (51) until s2 is back or removed. In the control only s2 is lost.

Cause: nothing shows that s1 has not forgotten a vote by which s2 went on without s0
(Electorate.isSureMajority). See journal/waits-that-no-rule-ends.md.
"""

from case import FAULT, case, until
from entries import person
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    with small_lab(3, [person("ann")], "--sites=2") as lab:
        lab.lab("kill", *(lab.urls if FAULT else ["s2"]))
        if FAULT:
            lab.lab("start", "s0", "s1")
        served = until(lambda: lab.signs_in("s0", "ann"), 40)
    return served, f"the sign-in {'succeeded' if served else 'failed'}"
