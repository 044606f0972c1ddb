"""A server is stopped and removed, which rotates the secret. The certificate and key that it had
are then tried, in memory, on a client that trusts the cluster. (Control: the client has moved to a
new authority.)

Expected: the client refuses them. Seen: it takes them for a server of the cluster.

Cause: nothing revokes a certificate, and a rotation replaces only the cluster secret.
"""

import contextlib
import ssl
from pathlib import Path

from case import FAULT, case, require, temp
from small_lab import small_lab


def accepted(server: ssl.SSLContext, authority: Path) -> bool:
    client = ssl.create_default_context(cafile=authority / "ca.crt")
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    near = client.wrap_bio(down, up, server_hostname="localhost")
    far = server.wrap_bio(up, down, server_side=True)
    try:
        for end in near, far, near:
            with contextlib.suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return bool(near.getpeercert())


@case
def main() -> tuple[bool, str]:
    with small_lab(4) as lab:
        trusted = lab.root / "credentials"
        kept = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        kept.load_cert_chain(trusted / "ldap.crt", trusted / "ldap.key")
        lab.lab("kill", "s3")
        require(lambda: not lab.operate("remove", "s3").returncode, "the removal")
        if not FAULT:
            trusted = temp() / "new"
            lab.command("certificate", "--new-authority", f"--authority={trusted}")
        works = accepted(kept, trusted)
    return not works, f"its certificate is {'accepted' if works else 'refused'}"
