"""A site of four, one of which is down for repairs on maintenance night. The operator runs
`ratchet maintain --without ldap4:7389`.

Expected: the other three are maintained, one at a time. `drain` and `status
--safe-to-revert` both agree that this is safe.

Today: it waits for the dead server's site-mates to be healthy, for ten minutes by
default, and exits 1 with "the cluster is not healthy; look at ldap1, ldap2, ldap3".
Nothing is wrong with those, except that they do not reach the server that was left out.
The only step that it advises is to start or remove that server, and a removal replaces
the secret. A clone that was thrown away within the hour does the same. The control
leaves ldap4 running.

Cause: MaintainCommand.troubled excuses only the dead server's own report.
ServerReport.healthy needs Reach.FULL, which its site-mates lack.
"""

import time

from kit.base import FAULT, Stop, case, check, person, until
from kit.routine import Fleet, NORTH


@case
def main():
    with Fleet([person("ann")], north=NORTH + ["ldap4"]) as fleet:
        fleet.found()
        fleet.servers.remove("ldap4")
        if FAULT:
            fleet["ldap4"].stop()
            time.sleep(20)
        if not until(
            lambda: fleet("status", "--safe-to-revert", "ldap1:7389")[0] == 0, 90, 1
        ):
            raise Stop("ldap1 is not safe to revert")
        code, text = fleet(
            "maintain",
            "--run",
            "echo $RATCHET_HOST >>done",
            "--without",
            "ldap4:7389",
            "--notice",
            1,
            "--wait",
            75,
        )
        done = (
            sorted((fleet.dir / "done").read_text().split())
            if (fleet.dir / "done").exists()
            else []
        )
        check(not code and done == NORTH, "the three live servers were not maintained")
        return f"the command ran for {len(done)} of 3; `maintain` exits {code}: {text.splitlines()[-1]}"
