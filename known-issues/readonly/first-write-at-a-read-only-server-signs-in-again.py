"""Ann signs in at a read-only server shortly before her password expires. Just after the
expiry she changes it, on that connection. (Control: she does so at a full server.)

Expected: expiry does not end an open connection (docs/security.md), and the source makes a
write "with the client's rights" (docs/read-only.md). The change succeeds.

Today: she can read, but each write gets (50), so she needs a reset.

Cause: ClientRelay.ticketOf gets a ticket at the first write by signing in anew. That is
judged as a new sign-in, which more bars close than close an open connection.
"""

import time

from kit.base import FAULT, READ, SET, Stop, case, check, person, team, user
from kit.reports import join_read_only
from kit.signin import Tiny
from kit.specs import set_policy

MAX_AGE = 10


@case
def main() -> str:
    ann = user("ann")
    with Tiny(entries=[person("ann"), team("clinic", ann)]) as lab:
        set_policy(lab.admin(), pwdMaxAge=str(MAX_AGE))
        join_read_only(lab, "clinic")
        lab.admin("r1").must(SET(ann, userPassword="old-one"))
        hers = lab.client("r1" if FAULT else "s0", ann, "old-one")
        if hers.code:
            raise Stop("she cannot sign in")
        time.sleep(MAX_AGE + 1)
        read, change = hers.do(READ(ann)), hers.do(SET(ann, userPassword="new-one"))
        check(not change.code, "an open connection cannot change its password")
    return f"her read gets {read.code}, and her change {change.code}"
