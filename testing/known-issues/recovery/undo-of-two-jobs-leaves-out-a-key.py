"""A job deletes one of Ann's two `sshPublicKey`s. Later it replaces her keys. The operator undoes
the later change, and then the earlier one with `--until`. (The same happens if a second job made
the later change. Control: one undo of both.)

Expected (docs/history.md): Ann has both keys again, since nobody else has touched them.

Today: the second undo exits 0, lists the replace as kept, and the key stays out.

Cause: EntryPast takes a change that an earlier undo has taken back for someone's later word, and
in AttributePast.byOther no key comes back past a replace.
"""

import time

from kit.base import ADD, BASE, FAULT, MOD, SET, case, check, person, role, ssha, user
from kit.signin import Tiny

JOB = f"cn=hr-sync,{BASE}"


def now() -> str:
    time.sleep(1.1)
    text = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(0.3)
    return text


@case
def main() -> str:
    classes = ["applicationProcess", "simpleSecurityObject"]
    account = JOB, {"objectClass": classes, "cn": "hr-sync", "userPassword": ssha("pw")}
    ann = person(
        "ann", objectClass=["inetOrgPerson", "ldapPublicKey"], sshPublicKey=["a", "b"]
    )
    with Tiny(entries=[account, ann]) as lab:
        admin = lab.admin()
        admin.must(ADD(role("subtree-administrator", JOB)))
        job = lab.client("s0", JOB, "pw")
        first = now()
        job.must(MOD(user("ann"), "delete", "sshPublicKey", "a"))
        second = now()
        job.must(SET(user("ann"), sshPublicKey="c"))
        spans = [[second], [first, "--until", second]] if FAULT else [[first]]
        for span in spans:
            code, text = lab.command("undo", "--by", JOB, "--since", *span)
            print(text)
        keys = admin.get(user("ann"), "sshPublicKey")["sshpublickey"]
        check(keys == ["a", "b"], "a key stays out")
    return f"undo exits {code}, and Ann has {keys}"
