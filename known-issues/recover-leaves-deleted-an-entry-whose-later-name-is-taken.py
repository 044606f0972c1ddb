"""After a backup, uid=ann is renamed to uid=lee and then deleted. A newcomer gets uid=lee. The
operator recovers uid=ann, a name that is free. (Control: no newcomer.)

Expected: ann is back. Seen: "uid=lee...: another entry has this name", exit 1; she stays deleted
unless the newcomer is renamed.

Cause: RecoveredEntry.undelete gives up if the name in the bin is taken, and never tries the
backup's.
"""

from lib import ADD, DELETE, FAULT, RENAME, Stop, case, check, person, temp, user
from sites_lib import small_lab


@case
def main():
    with small_lab(2, entries=[person("ann")]) as lab:
        admin = lab.admin()
        if lab.command("backup", file := temp() / "backup")[0]:
            raise Stop("no backup")
        admin.must(RENAME(user("ann"), user("lee")))
        admin.must(DELETE(user("lee")))
        if FAULT:
            admin.must(ADD(person("lee")))
        code, text = lab.command("recover", file, user("ann"))
        check(admin.find("(sn=ann)"), "she stays deleted")
    return f"exit {code}: {text.splitlines()[0]}"
