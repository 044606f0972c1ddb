"""The hospital's own authority issues certificates that last a week, as ACME servers and
Vault often do, and certificate-command renews them. Each server has one that was issued
a minute ago. The operator runs `status --check`, and the weekly `maintain`.

Expected: both pass. The certificate is new, and the server itself sees no need to renew
it before the last third of its life.

Today: every server raises "ALARM. The tls-certificate ends at ..." for as long as that
authority is used, and renewing does not help. So `status --check` never passes, and
`maintain` waits and then refuses to run, with no option to go on. The alert
RatchetCertificateExpiring never ends either. The control's certificates last 90 days.

Cause: CertificateWatch.alarms uses a plain 14 days, and not endsWithin, which allows
for a short life. MaintainCommand stops at any alarm.
"""

import time

from kit.base import FAULT, Stop, case, check, person, user
from kit.routine import Fleet, NORTH, sign


@case
def main():
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found(
            lambda: [
                fleet[name].set("certificate-command = touch asked") for name in NORTH
            ]
        )
        for name in NORTH:
            sign(fleet, name, 7 if FAULT else 90, "1 minute ago")
        time.sleep(5)
        if (
            any(fleet.signs_in(name, user("ann")) for name in NORTH)
            or (fleet.dir / "asked").exists()
        ):
            raise Stop("a new certificate does not work, or is taken to be due")
        status = fleet("status", "--check")[0]
        code, text = fleet("maintain", "--run", "true", "--notice", 1, "--wait", 20)
        check(not status, "`status --check` fails")
        check(not code, "`maintain` refuses to run")
        return f"`status --check` exits {status}; `maintain` exits {code}: {text.splitlines()[-1]}"
