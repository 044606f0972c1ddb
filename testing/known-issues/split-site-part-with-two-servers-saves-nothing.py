"""One site of five servers splits into s0 and s2, and s1, s3 and s4. A client writes on both sides.
(Control: the site stays whole.)

Expected: writes go on in each part that has two servers. Seen: s0 and s2 refuse every write.

Cause: if both sides of a split answered and one saved, the other would be stale. So only the side
with a quorum of the site goes on.
"""

from case import FAULT, case, until
from entries import add, person
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    with small_lab(5) as lab:
        if FAULT:
            lab.lab("partition", "s0,s2")
        lab.save("s1", add(person("ann")))
        saved = until(lambda: lab.succeeds("s0", add(person("bob"))), 20)
    return saved, f"the small side {'saves' if saved else 'saves nothing'}"
