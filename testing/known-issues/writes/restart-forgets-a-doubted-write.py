"""A counter goes from 600 to 601, a racing plain write of 500 never counts, and the sites are
cut apart. The site of that write saves 5,000 others, and one of its servers restarts.
(Control: none restarts.)

Expected (docs/guarantees.md): it says busy (51) for the counter, as its mates do.

Today: it returns 500, and 601 after the heal.

Cause: doubts are kept only in memory, and a server that starts looks for them only in its
last 4,096 changes.
"""

from case import FAULT, case
from doubts import COUNTER, counter_after_the_heal, doubted_write
from entries import values


@case
def main() -> tuple[bool, str]:
    with doubted_write() as (links, away):
        if FAULT:
            links.crash(away[0])
            links.start(away[0])
        read = values(COUNTER, "uidNumber")
        replies = [links.lab.admin(server).do(read) for server in away]
        last = counter_after_the_heal(links)
    seen = [reply.code or reply.value for reply in replies]
    right = ["500"] not in seen or last in ("500", "501")
    return right, f"the site's servers said {seen}, and the counter ends as {last}"
