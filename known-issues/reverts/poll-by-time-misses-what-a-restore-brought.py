"""Two sites of two are cut apart. A leaver is disabled at s0. A client keeps in step with
s1 by polling (modifyTimestamp>=T), with T the start of its last poll. To spare the
line, the operator backs up s0 and restores that file on s1, as in "Restoring one
server". The cut heals, and the client polls again.

Expected: the disable arrived at s1 after T, so the poll returns the leaver.

Today: no poll ever does, so the client keeps the leaver enabled for good. The control
starts s1 empty instead, and the poll then returns the entry.

Cause: a backup carries its server's dates of arrival. Seeding.finish calls
Directory.markReplacement so that a fetched copy counts as having just arrived (the fix
for wrong/sync-misses-changes-after-reseed), but RestoreCommand does not, and nor does a
start on another server's files.
"""

import time

from kit.base import FAULT, SET, Stop, case, check, person, ratchet, temp, user
from kit.restores import done, empty
from kit.sites import small_lab


@case
def main():
    with small_lab(4, 2, entries=[person("leaver")]) as lab:
        here, there = lab.split()
        here.must(SET(user("leaver"), nsAccountLock="TRUE"))
        time.sleep(10)
        poll = time.strftime("(modifyTimestamp>=%Y%m%d%H%M%SZ)", time.gmtime())
        if there.get(user("leaver"), "nsAccountLock"):
            raise Stop("the change crossed the cut")
        lab.command("backup", file := temp() / "backup", "--server", "s0")
        lab("stop", "s1")
        empty(lab, "s1")
        if FAULT:
            done(ratchet("restore", file, "--config", lab.dir / "s1/ratchet.conf"))
        lab("heal")
        lab("start", "s1")
        lab.settle()
        if not lab.admin("s1").get(user("leaver"), "nsAccountLock"):
            raise Stop("s1 lacks the change")
        found = {
            name: user("leaver") in lab.admin(name).find(poll) for name in ("s1", "s3")
        }
        check(found["s1"], "the poll misses a change that reached this server after T")
    return f"the poll returns the disabled leaver: {found}"
