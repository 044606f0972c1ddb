"""A job adds 3,000 accounts. While the operator undoes it, administrators on the same server put
some of them in a posixGroup, and after each saved write read that the account is still there.
(Control: they change the account's `description`.)

Expected (docs/history.md): "Clients can go on working meanwhile", and the undo deletes no entry
that someone has since "put in a group".

Today: it deletes a few of those accounts. A use as a `manager` can lose the same race.

Cause: UndoWrites.move deletes only if the entry and its `member` values are unchanged. A
`memberUid` or a `manager` is stored in another entry, and can come after EntryUses has looked.
"""

import random

from kit.base import ADD, FAULT, MOD, READ, SET, Lab, case, check, group, later
from kit.base import person, user
from kit.recovery import JOB, JOB_ENTRIES, SMALL, job, now

COUNT, EDITORS = 3000, 4
UNIX = group("all"), {"objectClass": "posixGroup", "cn": "all", "gidNumber": "5"}


@case
def main() -> str:
    with Lab(2, entries=[*JOB_ENTRIES, UNIX], **SMALL) as lab:
        admin, author = lab.admin(), job(lab)
        since = now()
        author.save(ADD(person(f"new{n}")) for n in range(COUNT))
        editors = [lab.admin() for _ in range(EDITORS)]
        run = later(
            lab.command, "undo", "--by", JOB, "--since", since, "--server", "s0"
        )

        def edit(number: int) -> list[str]:
            client, seen = editors[number], []
            share = list(range(number, COUNT, EDITORS))
            random.shuffle(share)
            # The accounts begin to go.
            while not run.done() and len(client.find("(uid=new*0)")) == COUNT // 10:
                pass
            for n in share:
                new = user(f"new{n}")
                use = MOD(group("all"), "add", "memberUid", f"new{n}")
                saved = not client.do(use if FAULT else SET(new, description="x")).code
                if saved and not client.do(READ(new, "1.1")).code:
                    seen.append(new)
            return seen

        edits = [later(edit, number) for number in range(EDITORS)]
        used = {dn for each in edits for dn in each.result()}
        code, _ = run.result()
        gone = used - set(admin.find("(uid=new*)"))
        check(not gone, "accounts that are in use are deleted")
        return f"undo exits {code}, and has deleted {len(gone)} of {len(used)} used accounts"
