"""Ann has not signed in for most of ratchetMaxIdle. An administrator deletes that limit, she signs
in, and `ratchet undo` puts it back at once. The rest of the limit's length then passes.
(Control: an LDAP write puts it back.)

Expected (docs/security.md): only an account that has not signed in for so long is barred.

Today: she gets (49).

Cause: no sign-in is recorded while there is no limit, and after a short gap an undo keeps
the limit's start, so that it wakes no dormant account.
"""

import time

from kit.base import ADD, FAULT, SET, Stop, case, check, person, policy, role, user
from kit.signin import Tiny, set_policy

LIMIT = 30


@case
def main() -> str:
    ann, boss, general = user("ann"), user("boss"), policy()[0]
    with Tiny(entries=[person("ann"), person("boss")]) as lab:
        admin = lab.admin()
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        admin.must(ADD(role("administrator", boss)))
        set_policy(admin, ratchetMaxIdle=str(LIMIT))
        time.sleep(LIMIT - 5)
        lab.client("s0", boss, "pw").must(SET(general, ratchetMaxIdle=[]))
        if lab.signs_in("s0", ann):
            raise Stop("she cannot sign in")
        if FAULT:
            report = lab.command("undo", "--by", boss, "--since", since)[1]
            if not admin.get(general, "ratchetMaxIdle"):
                raise Stop("undo: " + report)
        else:
            set_policy(admin, ratchetMaxIdle=str(LIMIT))
        time.sleep(6)
        code = lab.signs_in("s0", ann)
        check(not code, "an active account is dormant")
    return f"her next sign-in gets {code}"
