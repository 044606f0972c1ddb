"""A counter stands at 1. While two sites are cut apart, the one with the owner moves it to
2, 3 and 4 with assertions. The other then sets it to 2 by a plain write. (Control: that
write has an assertion too.)

Expected (docs/ldap.md): a counter that is moved with assertions gives no number twice.

Today: after the heal the counter is 2, so 3 and 4 are given again.

Cause: a conditional write stops waiting for a site that has been out of reach for 5 s,
and the later plain write wins at the heal.
"""

from kit.base import FAULT, SET, case, check, person, user
from kit.core import IF
from kit.signin import Tiny


@case
def main() -> str:
    counter = user("counter")
    with Tiny(4, sites=2, entries=[person("counter", roomNumber="1")]) as lab:
        sides = list(lab.split())
        if sides[0].answer(SET(counter, roomNumber="1"), IF("(roomNumber=1)")).code:
            sides.reverse()
        owners, other = sides
        for number in 1, 2, 3:
            step = SET(counter, roomNumber=str(number + 1))
            owners.must(step, IF(f"(roomNumber={number})"))
        other.do(SET(counter, roomNumber="2"), *[IF("(roomNumber=1)")] * (not FAULT))
        lab("heal")
        shown = lab.settle()[counter]["roomnumber"]
        check(shown == ["4"], "the counter went back")
    return f"after the heal the counter is {shown[0]}"
