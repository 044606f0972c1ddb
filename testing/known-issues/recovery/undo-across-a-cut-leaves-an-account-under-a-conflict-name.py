"""A job renames Ann. During a cut, it adds a new entry of her old name in the other site. The
operator undoes the job during the cut, and again after the heal, as the manual says. (Control: only
after the heal.)

Expected (docs/history.md): the job's entry goes, and Ann has her old name, which is then free.

Today: the last undo deletes the job's entry and exits 0. Ann stays `uid=ann CNF:...`, and cannot
sign in until someone runs `conflicts rename`. The undo does not mention her.

Cause: the first undo's rename loses to the job's add. Subject.move compares her former name with
the one that she was given, and not with the one that the conflict has left her.
"""

from kit.base import ADD, FAULT, RENAME, Lab, case, check, person, user
from kit.known import heal
from kit.recovery import JOB, JOB_ENTRIES, SMALL, job, now, undo

ANN = user("ann")


@case
def main() -> str:
    with Lab(4, sites=2, entries=[*JOB_ENTRIES, person("ann")], **SMALL) as lab:
        author = job(lab)
        since = now()
        author.must(RENAME(ANN, user("ann.old")))
        lab.split()
        lab.client("s1", JOB, "pw").must(ADD(person("ann")))
        if FAULT:
            undo(lab, since, "--server", "s0")
        heal(lab)
        code, _ = undo(lab, since, "--server", "s0")
        names = [dn.partition(",")[0] for dn in lab.admin().find("(sn=ann)")]
        check(names == ["uid=ann"], "Ann lacks her name")
        return f"undo exits {code}; she is {names}; her bind gets {lab.signs_in('s0', ANN)}"
