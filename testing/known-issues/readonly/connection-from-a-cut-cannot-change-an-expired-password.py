"""Ann signs in at a read-only server that is cut off. Her password then expires, the cut heals,
and she changes the password on that connection. (Control: she signs in before the cut.)

Expected: expiry does not end an open connection (docs/access.md). The change succeeds.

Today: she can read, but each write gets (50), so she needs a reset.

Cause: no full server heard of the sign-in, so ClientRelay.ticketOf has to make it anew.
"""

from kit.base import FAULT, SET, Stop, case, check, person, team, until, user
from kit.signin import Tiny, join_read_only, set_policy
from kit.sites import metric


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:

        def await_link(linked: bool) -> None:
            if not until(lambda: metric(lab, "r1", "read_only_linked") == linked, 60):
                raise Stop("the link did not change")

        join_read_only(lab, "clinic")
        lab.admin("r1").must(SET(ann, userPassword="old-one"))
        before = lab.client("r1", ann, "old-one")
        lab("partition", "r1")
        await_link(False)
        hers = lab.client("r1", ann, "old-one") if FAULT else before
        set_policy(lab.admin(), pwdMaxAge="1")
        if hers.code or not until(lambda: lab.signs_in("s0", ann, "old-one") == 49, 30):
            raise Stop("she cannot sign in, or her password does not expire")
        lab("heal")
        await_link(True)
        lab.admin("r1").must(SET(ann, description="the link takes writes"))
        code = hers.do(SET(ann, userPassword="new-one")).code
        check(not code, "an open connection cannot change its password")
    return f"her change gets {code}"
