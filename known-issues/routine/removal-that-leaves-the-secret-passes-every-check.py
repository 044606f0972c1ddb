"""Four servers. ldap4 is lost, and is removed while ldap3 is being restarted, so the
secret cannot be replaced. Once ldap3 is back, a runbook goes on if `ratchet remove` and
`ratchet status --check` both exit 0.

Expected: one of them fails, since the removed server's secret still administers the
cluster.

Today: both exit 0. `remove` says so only on standard error, and the alarm begins a
minute later, and a minute after each restart. No metric or alert rule shows it at any
time. The control keeps ldap3 up, so the secret is replaced.

Cause: SecretCommand.replaceAfterRemoving swallows the failure, and RemoveCommand.call
returns 0. KeyringFile.alarms cannot tell an owed rotation from one under way, so it
waits for a minute.
"""

import signal
import time

from kit.base import FAULT, Stop, case, check, person
from kit.routine import Fleet, NORTH


@case
def main():
    with Fleet([person("ann")], north=NORTH + ["ldap4"]) as fleet:
        fleet.found()
        fleet["ldap4"].stop()
        fleet.servers.remove("ldap4")
        if FAULT:
            fleet["ldap3"].stop(signal.SIGTERM)
        time.sleep(3)
        removal, text = fleet("remove", "ldap4:7389")
        if "declared gone" not in text:
            raise Stop(text)
        if FAULT:
            fleet["ldap3"].start()
        status = fleet("status", "--check", "--wait", 30)[0]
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
            not works or removal or status,
            "both commands pass, and the removed server's secret still works",
        )
        return f"`remove` exits {removal} and `status --check` {status}; the removed server's secret {'still adds a user' if works else 'is refused'}"
