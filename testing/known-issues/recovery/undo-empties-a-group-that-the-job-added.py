"""A job adds Eve, and a group with her as its member. An administrator describes the group. The job
then makes Bob the member in place of Eve. The job is undone. (Control: the description comes last.)

Expected (docs/history.md): "An added entry that stays keeps the values that it had when someone
else first changed" it. So Eve stays, as its member. Bob once stayed. Either way it has one.

Today: the undo deletes Eve, takes Bob out, and says that it left Eve out. The group is empty. A
`manager` goes the same way.

Cause: since EntryPast.share, the undo puts back a value that the author's own add wrote. The entry
that it names counts as unused, and is deleted first.
"""

from kit.base import ADD, FAULT, SET, Lab, case, check, group, person, team, user
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main() -> str:
    with Lab(2, entries=[*JOB_ENTRIES, person("bob")], **SMALL) as lab:
        admin, author, ward = lab.admin(), job(lab), group("ward")
        since = now()
        author.must(ADD(person("eve")))
        author.must(ADD(team("ward", user("eve"))))
        if FAULT:
            admin.must(SET(ward, description="Ward 3"))
        author.must(SET(ward, member=user("bob")))
        if not FAULT:
            admin.must(SET(ward, description="Ward 3"))
        code, _ = undo(lab, since)
        members = lab.settle()[ward].get("member", [])
        check(members, "the group is empty")
        return f"undo exits {code}, members: {members}"
