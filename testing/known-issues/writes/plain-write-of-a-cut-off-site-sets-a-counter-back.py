"""A counter stands at 1. While two sites are cut apart, the one with the owner moves it to
2, 3 and 4 with assertions. The other then sets it to 2 by a plain write. (Control: that
write has an assertion too.)

Expected (docs/ldap.md): a counter that is moved with assertions gives no number twice.

Today: after the heal the counter is 2, so 3 and 4 are given again.

Cause: a conditional write stops waiting for a site that has been out of reach for 5 s,
and the later plain write wins at the heal.
"""

from case import FAULT, case
from entries import Call, person, replace, user, values
from small_lab import small_lab

COUNTER = user("counter")


def move(old: int, new: int) -> Call:
    return replace(COUNTER, only_if=f"(roomNumber={old})", roomNumber=str(new))


@case
def main() -> tuple[bool, str]:
    with small_lab(4, [person("counter", roomNumber="1")], "--sites=2") as lab:
        owners, other = lab.split()
        if owners.answer(move(1, 1)).code:
            owners, other = other, owners
        for number in 1, 2, 3:
            owners.must(move(number, number + 1))
        other.do(replace(COUNTER, roomNumber="2") if FAULT else move(1, 2))
        lab.lab("heal")
        lab.settle()
        (shown,) = lab.admin().must(values(COUNTER, "roomNumber"))
    return shown == "4", f"after the heal the counter is {shown}"
