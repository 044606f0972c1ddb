"""The only ratchetMaxIdle is in the policy of Ann's group. An administrator deletes that policy.
Ann goes on signing in, and after more than the limit's length `ratchet undo` brings it back.
(Control: he deletes only the limit.)

Expected (docs/security.md): only an account that has not signed in for so long is barred, and a
limit that was off for so long counts from its return.

Today: she gets (49) a moment after a good sign-in, as does everyone under that policy.

Cause: Configuration.keepingIdleTime looks only at a modify. An undelete keeps the limit's old stamp.
"""

import time

from kit.base import ADD, DELETE, FAULT, SET, Stop, case, check, person, role, user
from kit.signin import Tiny

LIMIT = 14


@case
def main() -> str:
    ann, boss, own = user("ann"), user("boss"), "cn=nurses,cn=config"
    with Tiny(entries=[person("ann"), person("boss")]) as lab:
        admin = lab.admin()
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        admin.must(ADD(role("administrator", boss)))
        admin.must(ADD((own, {"objectClass": "ratchetPolicy", "member": ann})))
        admin.must(SET(own, ratchetMaxIdle=str(LIMIT)))
        his = lab.client("s0", boss, "pw")
        his.must(DELETE(own) if FAULT else SET(own, ratchetMaxIdle=[]))
        time.sleep(LIMIT + 2)
        if lab.signs_in("s0", ann):
            raise Stop("she cannot sign in")
        began = time.time()
        report = lab.command("undo", "--by", boss, "--since", since)[1]
        if not admin.get(own, "ratchetMaxIdle"):
            raise Stop("undo: " + report)
        code = lab.signs_in("s0", ann)
        if time.time() - began > LIMIT - 1:
            raise Stop("the undo took too long")
        check(not code, "an active account is dormant")
    return f"her next sign-in gets {code}"
