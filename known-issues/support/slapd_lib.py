"""Debian's OpenLDAP as a consumer of the change feed, with the recipe of docs/feed.md."""

import contextlib
import subprocess

from lib import ADMIN, BASE, PORT, READ, Client, Stop, temp, until, user

ROOT = f"cn=root,{BASE}"


class Consumer:
    def __init__(self, folder):
        self.log, self.config = folder / "log", folder / "slapd.conf"

    def signs_in(self, uid):
        return Client(PORT + 320, user(uid), "pw").code == 0

    def await_sign_in(self, uid):
        if not until(lambda: self.signs_in(uid), 20):
            raise Stop(f"cannot sign in as {uid} on the consumer")

    def export(self):
        return subprocess.check_output(["/usr/sbin/slapcat", "-f", self.config])

    def has(self, dn):
        client = Client(PORT + 320, ROOT, "secret")
        code = client.do(READ(dn, "1.1")).code
        client.close()
        return code == 0

    def await_entry(self, dn):
        if not until(lambda: self.has(dn), 20):
            raise Stop(f"OpenLDAP did not get {dn}: {self.log.read_text()}")


@contextlib.contextmanager
def consumer(lab, schema="", wanted="(objectClass=*)", port=None):
    folder = temp()
    (folder / "slapd.conf").write_text(
        f"""include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/nis.schema
{schema}
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
database mdb
suffix "{BASE}"
rootdn "{ROOT}"
rootpw secret
directory "{folder}"
index entryUUID,objectClass eq
overlay ppolicy
syncrepl rid=1 provider=ldap://127.0.0.1:{port or lab.ports["s0"]} type=refreshAndPersist retry="1 +"
  searchbase="{BASE}" bindmethod=simple binddn="{ADMIN}" credentials="{lab.password}"
  filter="{wanted}"
"""
    )
    with open(folder / "log", "w") as log:
        slapd = subprocess.Popen(
            ["/usr/sbin/slapd", "-d", "none", "-f", folder / "slapd.conf"]
            + ["-h", f"ldap://127.0.0.1:{PORT + 320}"],
            stdout=log,
            stderr=log,
        )
    try:
        yield Consumer(folder)
    finally:
        slapd.kill()
        slapd.wait()
