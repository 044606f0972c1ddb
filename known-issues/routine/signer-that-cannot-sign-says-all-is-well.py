"""The operator sets up ldap1 to sign for clones, word for word: a copy of
`credentials-authority`, owned by the server's user, and named in
`certificate-authority`. The copy goes where the package has made that directory, beside
`credentials`. The package's systemd unit hides exactly that path (InaccessiblePaths),
which this case imitates with an empty mount for as long as the unit has the line. ldap2
is then cloned.

Expected: the clone gets its certificate, or else ldap1's start or the status has said
beforehand that it cannot sign.

Today: ldap1 starts, logs nothing, and `status --check` passes. The fault shows only
when a clone stays unready, or two years later when no certificate is renewed. A
mistyped path does the same, and so does an authority that "Changing the authority" has
replaced, since those steps leave the signers out. The control puts the copy in another
place.

Cause: packaging/share/ratchet.service hides the path, and the manual names no other.
Only Issuer.issue reads the setting, at a request.
"""

import contextlib
import re
import signal
import time
from pathlib import Path

from kit.base import FAULT, case, check, person, until, user
from kit.routine import Fleet, NORTH, findings, sh


@case
def main():
    hides = re.search(
        r"^InaccessiblePaths=.*/etc/ratchet/credentials-authority",
        Path("packaging/share/ratchet.service").read_text(),
        re.M,
    )
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found()
        signer = fleet["ldap1"]
        place = signer.dir / ("credentials-authority" if FAULT else "authority")
        signer.stop(signal.SIGTERM)
        sh(f"cp -a {fleet.safe}/credentials-authority {place}")
        signer.set(f"certificate-authority = {place.name}")
        with contextlib.ExitStack() as afterwards:
            if FAULT and hides:
                sh(f"mount -t tmpfs -o ro,mode=000 none {place}")
                afterwards.callback(sh, f"umount -l {place}")
            signer.start()
            until(lambda: signer.process.poll() is not None or signer.ready())
            if signer.process.poll() is not None and "authority" in signer.log():
                return "the signer refuses to start, and says why"
            time.sleep(5)
            if any("authority" in text for _, text in findings(fleet)):
                return "the status says that the signer cannot sign"
            status = fleet("status", "--check")[0]
            fleet["ldap2"].snapshot("image")
            fleet["ldap7"].boot_from("image")
            works = until(lambda: fleet.signs_in("ldap7", user("ann")) == 0, 30, 0.5)
            check(works, "nothing warned, and the clone gets no certificate")
            return f"`status --check` exited {status} before the clone, which {'has its certificate' if works else 'has no certificate after 30 s'}"
