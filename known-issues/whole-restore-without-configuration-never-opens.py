"""s2 is removed, and a backup is taken. The whole directory is restored from it on s2, with --data
and no configuration. (Control: with --config.)

Expected: the servers open. Seen: the restore exits 0, and none does.

Cause: the restore lets its own server back in, and learns that address only from a configuration.
"""

import shutil

from lib import FAULT, Lab, Stop, case, check, person, ratchet, temp, until


@case
def main():
    with Lab(3, entries=[person("ann")], heap="300m") as lab:
        lab("stop", "s2")
        file = temp() / "backup"
        if not until(lambda: lab.command("remove", "s2")[0] == 0, 30, 1):
            raise Stop("s2 was not removed")
        if lab.command("backup", file)[0]:
            raise Stop("there is no backup")
        lab("stop", "s0", "s1")
        for name in lab.ports:
            shutil.rmtree(lab.dir / name / "data")
        where = ("--data", "data") if FAULT else ("--config", "ratchet.conf")
        code, said = ratchet(
            "restore", file, "--whole", where[0], lab.dir / "s2" / where[1]
        )
        if code:
            raise Stop(said)
        lab("start", *lab.ports)
        opens = until(lambda: lab.http("s1", "/ready")[0] == 200, 20)
    check(opens, "no server opens")
    return "the cluster " + ("opens" if opens else "stays closed")
