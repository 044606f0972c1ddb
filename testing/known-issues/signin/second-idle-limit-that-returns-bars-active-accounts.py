"""Bob's policy and Ann's both have a ratchetMaxIdle. Two administrators delete one each. Ann goes on
signing in, and after more than the limit's length one `ratchet undo` puts Bob's back, and another hers.
(Control: his is not put back.)

Expected (docs/security.md): only an account that has not signed in for so long is barred.

Today: she gets (49) a moment after a good sign-in, as does everyone under her policy.

Cause: Configuration.keepingIdleTime starts a limit anew only while no policy has one. The limit that
has just come back passes for one that kept the recording on, so the second keeps its old start.
"""

import time

from kit.base import ADD, FAULT, SET, Stop, case, check, person, role, user
from kit.signin import Tiny

LIMIT = 14


@case
def main() -> str:
    authors = {"bob": user("max"), "ann": user("eve")}
    with Tiny(entries=[person(uid) for uid in ("ann", "bob", "max", "eve")]) as lab:
        admin = lab.admin()
        since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        admin.must(ADD(role("administrator", list(authors.values()))))
        for uid, author in authors.items():
            own = f"cn={uid},cn=config"
            admin.must(
                ADD((own, {"objectClass": "ratchetPolicy", "member": user(uid)}))
            )
            admin.must(SET(own, ratchetMaxIdle=str(LIMIT)))
            lab.client("s0", author, "pw").must(SET(own, ratchetMaxIdle=[]))
        time.sleep(LIMIT + 2)
        if lab.signs_in("s0", user("ann")):
            raise Stop("she cannot sign in")
        began = time.time()
        for uid in ["bob", "ann"] if FAULT else ["ann"]:
            report = lab.command("undo", "--by", authors[uid], "--since", since)[1]
            if not admin.get(f"cn={uid},cn=config", "ratchetMaxIdle"):
                raise Stop("undo: " + report)
        code = lab.signs_in("s0", user("ann"))
        if time.time() - began > LIMIT - 1:
            raise Stop("the undos took too long")
        check(not code, "an active account is dormant")
    return f"her next sign-in gets {code}"
