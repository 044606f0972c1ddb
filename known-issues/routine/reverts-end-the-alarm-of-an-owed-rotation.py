"""Four servers, with weekly snapshots. ldap4 is lost, and is removed while ldap3 is down,
so the secret stays and the status raises its alarm. ldap3 comes back. The weekly
routine then drains ldap1 and ldap2 in turn, and reverts each to its snapshot.

Expected: the alarm lasts until the secret is replaced.

Today: the alarm is gone for good. The removal stands, `status --check` passes, and the
removed server's secret still administers the cluster. The control restarts the two
instead. This takes about three minutes, because the alarm begins a minute after a
start.

Cause: Rotation.markAsOwed records the debt only as a staged secret, in the files of the
servers that answered. Nothing replicates it, so a revert takes it back, and a server
that was down never hears of it.
"""

import signal
import time

from kit.base import FAULT, Stop, case, check, person, until
from kit.routine import Fleet, NORTH, findings


@case
def main():
    with Fleet([person("ann")], north=NORTH + ["ldap4"]) as fleet:
        fleet.found()
        for name in NORTH:
            fleet[name].snapshot("weekly-" + name)
        fleet["ldap4"].stop()
        fleet.servers.remove("ldap4")
        fleet["ldap3"].stop(signal.SIGTERM)
        time.sleep(3)
        if "declared gone" not in (text := fleet("remove", "ldap4:7389")[1]):
            raise Stop(text)
        fleet["ldap3"].start()
        alarmed = lambda: any("secret rotate" in text for _, text in findings(fleet))
        if not until(alarmed, 90, 2):
            raise Stop("the removal raised no alarm")
        for name in NORTH[:2]:
            if not until(
                lambda: fleet("drain", name + ":7389", "--notice", 1)[0] == 0, 60, 1
            ):
                raise Stop(name + " could not be drained")
            fleet[name].stop(signal.SIGTERM)
            fleet[name].boot_from("weekly-" + name) if FAULT else fleet[name].start()
            if not until(fleet[name].ready):
                raise Stop(name + " did not come back")
        alarm = until(alarmed, 80, 2)
        works = (
            fleet.run(
                "user",
                "add",
                "late",
                "--credentials",
                fleet["ldap4"].credentials,
                "--url",
                "https://ldap1:7390",
            )[0]
            == 0
        )
        check(
            alarm or not works,
            "there is no alarm, and the removed server's secret still works",
        )
        return f"{'the alarm lasts' if alarm else 'no alarm in 80 s'}, `status --check` exits {fleet('status', '--check')[0]}, and the old secret {'adds a user' if works else 'is refused'}"
