"""Ann signs in at a read-only server that is cut off. Her password then expires, the cut heals,
and she changes the password on that connection. (Control: she signs in before the cut.)

Expected: expiry does not end an open connection (docs/access.md). The change succeeds.

Today: she can read, but each write gets (50), so she needs a reset.

Cause: no full server heard of the sign-in, so ClientRelay.ticketOf has to make it anew.
"""

from case import FAULT, case, require
from entries import BASE, POLICY, add, entry, person, replace, user
from small_lab import result, signed_in, small_lab

ANN = user("ann")
CLINIC = entry(f"cn=clinic,{BASE}", objectClass="groupOfNames", cn="clinic", member=ANN)


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann"), CLINIC]) as lab:

        def await_link(linked: int) -> None:
            line = f"ratchet_read_only_linked {linked}"
            require(lambda: line in (lab.page("r1", "metrics") or ""), line)

        lab.lab("join", "r1", "--read-only", "--group", "clinic")
        lab.admin("r1").must(replace(ANN, userPassword="old-one"))
        before = signed_in(lab.urls["r1"], ANN, "old-one")
        lab.lab("partition", "r1")
        await_link(0)
        hers = signed_in(lab.urls["r1"], ANN, "old-one") if FAULT else before
        lab.save("s0", add(entry(POLICY, objectClass="ratchetPolicy", pwdMaxAge="1")))
        require(
            lambda: result(lab.urls["s0"], ANN, "old-one") == 49,
            "her password's expiry",
        )
        lab.lab("heal")
        await_link(1)
        lab.admin("r1").must(replace(ANN, description="the link takes writes"))
        code = hers.do(replace(ANN, userPassword="new-one")).code
    return code == 0, f"her change gets {code}"
