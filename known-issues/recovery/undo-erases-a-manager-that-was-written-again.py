"""No fault. Ann gets a manager whose entry is added just afterwards. A job deletes that
value and adds it again in one modify. The operator undoes the job. (Control: the
manager's entry is added first.)

Expected (docs/history.md): Ann has the manager that she had before and after the job.

Today: the undo says "set manager" and exits 0, and she has none.

Cause: the job changed only the value's stored form, from a waiting name to a bound one.
ValueUndo.planValues then deletes and adds the same name in one backdated write, of which
only the removal shows. Why the add is lost there was not traced.
"""

import ldap

from kit.base import ADD, FAULT, SET, Lab, case, check, encoded, person, user
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main() -> str:
    ann, boss = user("ann"), user("boss")
    with Lab(2, entries=[*JOB_ENTRIES, person("ann")], **SMALL) as lab:
        admin, sync = lab.admin(), job(lab)
        writes = [SET(ann, manager=boss), ADD(person("boss"))]
        for write in writes if FAULT else reversed(writes):
            admin.must(write)
        since = now()
        kinds = ldap.MOD_DELETE, ldap.MOD_ADD
        again = [(kind, "manager", encoded(boss)) for kind in kinds]
        sync.must(("modify_ext", ann, again))
        before = admin.get(ann, "manager")
        code, _ = undo(lab, since)
        after = admin.get(ann, "manager")
        check(after == {"manager": [boss]}, "Ann has lost her manager")
        return f"exit {code}; {before} became {after}"
