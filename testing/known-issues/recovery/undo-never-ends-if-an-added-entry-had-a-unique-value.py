"""`mail` is unique. A job takes Ann's address and adds Eve with it. An administrator gives Eve a
phone number, and the job gives her another address. The job is undone twice. (Control: the phone
number comes last.)

Expected (docs/history.md): Ann has her address again, and the undo exits 0.

Today: Ann has it, but the undo also tries to give it to Eve, and exits 1 on every run.

Cause: since EntryPast.share, the undo puts back a value that the author's own add wrote, also one
that it gives back to another entry.
"""

from kit.base import ADD, FAULT, SET, Lab, case, check, person, user
from kit.core import unique
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main() -> str:
    ann, eve, mail = user("ann"), user("eve"), "ann@fernwood.example"
    with Lab(2, entries=[*JOB_ENTRIES, person("ann", mail=mail)], **SMALL) as lab:
        unique(lab, "mail")
        admin, author = lab.admin(), job(lab)
        since = now()
        author.must(SET(ann, mail="wrong@fernwood.example"))
        author.must(ADD(person("eve", mail=mail)))
        if FAULT:
            admin.must(SET(eve, telephoneNumber="1"))
        author.must(SET(eve, mail="eve@fernwood.example"))
        if not FAULT:
            admin.must(SET(eve, telephoneNumber="1"))
        codes = [undo(lab, since)[0] for _ in range(2)]
        has = lab.settle()[ann].get("mail")
        check(has == [mail], "Ann lacks her address")
        check(codes[-1] == 0, "the undo cannot finish")
        return f"undo exits {codes}, Ann has {has}"
