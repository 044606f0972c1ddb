"""A server's credentials are on an ext4 disk. Its certificate has ten days left, so it
gets a new one from the server that has certificate-authority. Just after it has begun
to show that to clients, its disk is copied as a power cut or a disk snapshot would
leave it. The server is started on the copy. (Control: after a sync.)

Expected: it starts, with the old pair or the new one.

Today: the disk has the new key and the old certificate, or an empty one. The server
exits at every start, and so never renews again. An operator must repair it. A clone
takes this path in its first seconds. A crash between the two writes does the same.

Cause: ServerCertificate.write replaces the key durably, and then overwrites the
certificate with no sync.

It needs root, a loop device and mkfs.ext4.
"""

import contextlib
import shutil
import ssl
import subprocess

from kit.base import FAULT, Lab, Stop, case, check, person, temp, until
from kit.specs import SMALL, certificate


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


@case
def main():
    folder = temp()
    (own := folder / "credentials").mkdir()
    with Lab(3, entries=[person("ann")], **SMALL) as lab:
        lab.admin().close()
        authority = lab.dir / "credentials-authority"
        run(
            "mkfs.ext4",
            "-q",
            "-b",
            "4096",
            "-d",
            lab.dir / "credentials",
            folder / "disk",
            "32M",
        )
        run("mount", "-o", "loop", folder / "disk", own)
        try:
            shutil.copy(authority / "ca.crt", folder / "ca.crt")
            shutil.copy(authority / "ca-key.pem", folder / "ca.key")
            ending = certificate(
                folder,
                "ldap",
                "subjectAltName=IP:127.0.0.1",
                "ca",
                days=360,
                days_ago=350,
            )
            for name in "ldap.crt", "ldap.key":
                shutil.copy(folder / name, own / name)
            run("sync", "-f", own)
            lab("stop", "s0", "s2")
            (conf := lab.dir / "s0/ratchet.conf").write_text(
                conf.read_text().replace("../credentials", str(own))
            )
            with open(lab.dir / "s2/ratchet.conf", "a") as out:
                out.write(f"\ncertificate-authority = {authority}\n")
            lab("start", "s0", "s2")
            shown = lambda: ssl.get_server_certificate(
                ("127.0.0.1", lab.ports["s0"] + 990), timeout=5
            ).split()
            if not until(
                lambda: lab.serves("s0") and shown() != ending.read_text().split(), 60
            ):
                raise Stop(
                    "the server does not renew its certificate: " + lab.log("s0")[-300:]
                )
            if not FAULT:
                run("sync", "-f", own)
            shutil.copy(folder / "disk", folder / "copy")
            lab.kill("s0")
            run("umount", own)
            run("mount", "-o", "loop", folder / "copy", own)
            with contextlib.suppress(Stop):
                lab("start", "s0")
            until(lambda: lab.serves("s0") or not lab.pid("s0"))
            serves = check(
                lab.serves("s0"),
                "the server does not start: " + lab.log("s0").splitlines()[-1],
            )
        finally:
            lab.kill("s0")
            subprocess.run(["umount", own])
    return f"after the power cut the server {'serves' if serves else 'exits'}"
