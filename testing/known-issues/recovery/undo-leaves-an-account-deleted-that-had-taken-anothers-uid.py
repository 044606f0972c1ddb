"""A rule makes `uid` unique. A job renames Bob to `bob.old`, and Ann to `bob`, and then deletes
Ann. The operator undoes the job. (Control: there is no rule.)

Expected (docs/history.md): both are back under their old names, which nobody else has taken.

Today: Bob gets his name back, and Ann stays deleted with "uid bob is taken", on every run.
`undelete` refuses her too.

Cause: UndoWrites.move undeletes her under her old name, but with the `uid` of her tombstone.
"""

from kit.base import ADD, DELETE, FAULT, RENAME, Lab, case, check, person, user
from kit.known import values
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo

ANN, BOB = user("ann"), user("bob")
RULE = {"objectClass": "ratchetUniqueRule", "ratchetAttribute": "uid"}


@case
def main() -> str:
    with Lab(2, entries=[*JOB_ENTRIES, person("ann"), person("bob")], **SMALL) as lab:
        admin, author = lab.admin(), job(lab)
        if FAULT:
            admin.must(ADD(("cn=unique,cn=config", RULE)))
        since = now()
        author.must(RENAME(BOB, user("bob.old")))
        author.must(RENAME(ANN, BOB))
        author.must(DELETE(BOB))
        codes = [undo(lab, since, "--server", "s0")[0] for _ in range(2)]
        uids = [values(admin, dn, "uid") for dn in (ANN, BOB)]
        check(uids == [["ann"], ["bob"]], "Ann is not back")
        return f"undo exits {codes}, and the two have {uids}"
