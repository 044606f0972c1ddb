"""A server is stopped and removed, which rotates the secret. The certificate and key that it had
are then tried, in memory, on a client that trusts the cluster. (Control: the client has moved to a
new authority.)

Expected: the client refuses them. Seen: it takes them for a server of the cluster.

Cause: nothing revokes a certificate, and a rotation replaces only the cluster secret.
"""

import contextlib
import ssl
from lib import FAULT, Stop, case, check, ratchet, temp, until
from sites_lib import small_lab, steady


def accepted(server, authority):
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
def main():
    with small_lab(4) as lab:
        steady(lab)
        trusted = lab.dir / "credentials"
        kept = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        kept.load_cert_chain(trusted / "ldap.crt", trusted / "ldap.key")
        lab.kill("s3")
        if not until(lambda: lab.command("remove", "s3")[0] == 0, 30, 1):
            raise Stop("s3 cannot be removed")
        if not FAULT:
            trusted = temp() / "new"
            ratchet("certificate", "--new-authority", "--authority", trusted)
        works = accepted(kept, trusted)
        check(not works, "clients trust the key of a removed server")
        return f"its certificate is {'accepted' if works else 'refused'}"
