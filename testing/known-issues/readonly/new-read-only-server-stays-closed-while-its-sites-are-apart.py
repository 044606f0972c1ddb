"""A read-only server may follow either of two sites. It is reverted while they are cut off from
each other, and it reaches one of them. (Control: there is no partition.)

Expected: it opens from the site that it reaches, which serves and saves.

Today: it stays closed until the partition heals.

Cause: it may have shown changes of either site before the revert, so it waits for both.
"""

from case import FAULT, case, until
from entries import BASE, PEOPLE, entry, person, replace, user
from small_lab import small_lab

CLINIC = entry(
    f"cn=clinic,{BASE}", objectClass="groupOfNames", cn="clinic", member=user("ann")
)


@case
def main() -> tuple[bool, str]:
    with small_lab(4, [person("ann"), CLINIC], "--sites=2") as lab:
        lab.lab("join", "r1", "--read-only", "--group", "clinic")
        lab.lab("snapshot", "r1", "old")
        if FAULT:
            lab.lab("partition", "s0,s2,r1", "s1,s3")
        lab.save("s0", replace(PEOPLE, description="this side saves"))
        lab.lab("revert", "r1", "old")
        served = until(lambda: lab.signs_in("r1", "ann"), 40)
    return served, f"the sign-in {'succeeded' if served else 'failed'}"
