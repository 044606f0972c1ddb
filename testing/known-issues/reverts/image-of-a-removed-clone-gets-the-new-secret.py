"""s0 is cloned, and the clone is removed, which rotates the secret. Somebody has kept the
image that the clone began as. s0 goes down, and that image starts at its address.

Expected: nothing that the removed clone ever held gets the new secret.

Today: the image gets it. The control also runs `ratchet secret rotate`.

Cause: the image is a snapshot of s0 too, and a reverted s0 must get the secret.
"""

import shutil

from case import FAULT, case, require, temp, until
from entries import PEOPLE, replace
from small_lab import small_lab

PARTS = "data", "credentials"


@case
def main() -> tuple[bool, str]:
    with small_lab(3, (), "--own-credentials") as lab:

        def on(server: str, *words: str) -> bool:
            return not lab.command(
                *words, "--config", str(lab.config(server))
            ).returncode

        def secret(server: str) -> str:
            return (lab.root / server / "credentials/cluster-secret.pem").read_text()

        image = temp()
        with lab.paused("s0"):
            for part in PARTS:
                shutil.copytree(lab.root / "s0" / part, image / part, symlinks=True)
        lab.lab("snapshot", "s0", "image")
        lab.lab("clone", "s0@image", "s3")
        lab.save("s3", replace(PEOPLE, description="s3"))
        lab.crash("s3")
        require(lambda: on("s0", "remove", "s3"), "the clone's removal")
        if not FAULT:
            assert on("s1", "secret", "rotate")
        lab.crash("s0")
        for part in PARTS:
            shutil.rmtree(lab.root / "s0" / part)
            shutil.copytree(image / part, lab.root / "s0" / part, symlinks=True)
        lab.new_token("s0")
        lab.lab("start", "s0")
        given = until(lambda: secret("s0") == secret("s1"), 30)
    return not given, f"the image holds the {'new' if given else 'old'} secret"
