"""s0 is cloned, and the clone is removed, which rotates the secret. Somebody has kept the
image that the clone began as. s0 goes down, and that image starts at its address.

Expected: nothing that the removed clone ever held gets the new secret.

Today: the image gets it. The control also runs `ratchet secret rotate`.

Cause: the image is a snapshot of s0 too, and a reverted s0 must get the secret.
"""

from kit.base import FAULT, case, check, until
from kit.restores import done
from kit.reverts import (
    discard_a_clone,
    launch,
    lean_lab,
    machine_snapshot,
    on,
    put_machine_back,
)
from kit.sites import steady


@case
def main():
    lab = lean_lab(3)
    lab.options.append("--own-credentials")
    with lab:
        steady(lab)
        image = machine_snapshot(lab, "s0")
        discard_a_clone(lab, "s3")
        if not FAULT:
            done(on(lab, "s1", "secret", "rotate"))

        def secret(name):
            return (lab.dir / name / "credentials/cluster-secret.pem").read_text()

        put_machine_back(lab, "s0", image)
        launch(lab, "s0")
        given = until(lambda: secret("s0") == secret("s1"), 30)
        check(not given, "the image has got the new secret")
    return f"the image holds the {'new' if given else 'old'} secret"
