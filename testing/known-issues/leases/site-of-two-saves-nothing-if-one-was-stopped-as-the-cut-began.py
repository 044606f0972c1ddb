"""Two sites of two. In the site without most voters one server is stopped. Ten seconds
later the WAN is cut, and that server starts again.

Expected: both servers are up, so the site saves alone.

Today: it saves nothing until the heal. The control starts the server before the cut.

Cause: its mate has replaced it as a witness, and needs the voters to take it back. See
journal/standby-witness.md for what any other rule would cost.
"""

import time

from case import FAULT, case, until
from entries import person, replace, user
from small_lab import small_lab


@case
def main() -> tuple[bool, str]:
    with small_lab(4, [person("ann")], "--sites=2") as lab:
        for name, mate in ("s1", "s3"), ("s0", "s2"):
            lab.crash(mate)
            time.sleep(10)
            if not FAULT:
                lab.lab("start", mate)
                lab.await_health()
            lab.lab("partition", "s0,s2", "s1,s3")
            if FAULT:
                lab.lab("start", mate)
            if not until(
                lambda: lab.succeeds(name, replace(user("ann"), title=name)), 40
            ):
                return False, f"the site of {name} saved nothing"
            lab.lab("heal")
            lab.await_health()
    return True, "both sites saved"
