"""The hosts supply the credentials read-only, as docs/secrets.md allows and advises. ldap4
is lost and removed, while all others answer.

Expected: the secret cannot be replaced, so the status raises an alarm until the
operator has taken the three steps by hand.

Today: `remove` exits 0 after one line on standard error. No alarm is ever raised,
`status --check` passes, and the removed server's secret goes on administering the
cluster. That line ends in "Then run: ratchet secret rotate", which cannot work on such
hosts either. The control's credentials are writable.

Cause: Rotation.markAsOwed records the debt by writing to the very file that cannot be
written, and SecretCommand.markAsOwed ignores that failure.
"""

import contextlib
import time

from kit.base import FAULT, Stop, case, check, person, until
from kit.routine import Fleet, NORTH, findings, sh


@case
def main():
    with Fleet(
        [person("ann")], north=NORTH + ["ldap4"]
    ) as fleet, contextlib.ExitStack() as afterwards:

        def supply():
            for name in NORTH * FAULT:
                sh(
                    f"mount --bind -o ro {fleet[name].credentials} {fleet[name].credentials}"
                )
                afterwards.callback(sh, f"umount -l {fleet[name].credentials}")

        fleet.found(supply)
        fleet["ldap4"].stop()
        fleet.servers.remove("ldap4")
        time.sleep(3)
        code, text = fleet("remove", "ldap4:7389")
        if "declared gone" not in text:
            raise Stop(text)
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
        alarm = works and until(
            lambda: any("secret" in text for _, text in findings(fleet)), 80, 2
        )
        check(
            alarm or not works,
            "there is no alarm after 80 s, and the removed server's secret still works",
        )
        return f"`remove` exits {code} and `status --check` {fleet('status', '--check')[0]}; the removed server's secret {'still adds a user' if works else 'is refused'}"
