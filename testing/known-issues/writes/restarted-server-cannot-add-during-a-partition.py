"""A site of two is cut off from the voters' majority, and one of its servers restarts.
(Control: it does not restart.)

Expected: the site saves alone, so that server takes adds as before.

Today: it takes modifies, but each add gets unavailable (52) until the partition heals.

Cause: a start drops the server's ID numbers, and only most voters can give it new ones.
"""

from case import FAULT, case, until
from entries import PEOPLE, add, person, replace
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    with small_lab(6, [], "--sites=3") as lab:
        lab.save("s2", add(person("ann")))
        lab.settle()
        lab.lab("partition", "s2,s5")
        lab.save("s2", replace(PEOPLE, description="saved alone"))
        if FAULT:
            lab.lab("stop", "s2")
            lab.lab("start", "s2")
        lab.save("s2", replace(PEOPLE, description="saved alone again"))
        added = until(lambda: lab.succeeds("s2", add(person("bob"))), 20)
    return added, f"the add {'succeeded' if added else 'was refused'}"
