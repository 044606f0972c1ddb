"""A job adds Eve, and makes her a group's member in place of Bob. The job is undone, then that
undo, and then the job again. (Control: the undo is not undone.)

Expected (docs/history.md): the undo "Puts back the earlier" members, its "own writes can be undone
in turn", and "What it keeps on purpose is listed".

Today: the last undo takes Eve out, and leaves Bob out. The group is empty. It says "set member",
does not list the group as kept, and exits 0. If Eve is older than the job, the last undo
leaves her in and Bob out, and lists nothing either.

Cause: AttributePast.restoresAuthorsState leaves out members, so the second undo's removal of Bob
counts as someone's word on him.
"""

from kit.base import ADD, FAULT, SET, Lab, case, check, group, person, team, user
from kit.recovery import JOB_ENTRIES, SMALL, job, now, shown, undo


@case
def main() -> str:
    entries = [*JOB_ENTRIES, person("bob"), team("ward", user("bob"))]
    with Lab(2, entries=entries, **SMALL) as lab:
        admin, author = lab.admin(), job(lab)
        since = now()
        author.must(ADD(person("eve")))
        author.must(SET(group("ward"), member=user("eve")))
        first = now()
        undo(lab, since)
        if FAULT:
            shown(lab.command("undo", "--by", "operator:root", "--since", first))
        code, text = undo(lab, since)
        lab.settle()
        members = admin.get(group("ward"), "member").get("member", [])
        listed = f"{group('ward')}: kept" in text
        check(members == [user("bob")] or listed, "Bob is silently left out")
        return f"undo exits {code}, members: {members}, listed as kept: {listed}"
