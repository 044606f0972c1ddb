"""Debian's OpenLDAP as a consumer of the change feed, with the recipe of docs/feed.md."""

import contextlib
import subprocess

from lib import ADMIN, BASE, PORT, READ, Client, Stop, temp, until

ROOT = f"cn=root,{BASE}"


class Consumer:
    def __init__(self, log):
        self.log = log

    def has(self, dn):
        client = Client(PORT + 320, ROOT, "secret")
        code = client.do(READ(dn, "1.1")).code
        client.close()
        return code == 0

    def await_entry(self, dn):
        if not until(lambda: self.has(dn), 20):
            raise Stop(f"OpenLDAP did not get {dn}: {self.log.read_text()}")


@contextlib.contextmanager
def consumer(lab, schema=""):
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
syncrepl rid=1 provider=ldap://127.0.0.1:{lab.ports["s0"]} type=refreshAndPersist retry="1 +"
  searchbase="{BASE}" bindmethod=simple binddn="{ADMIN}" credentials="{lab.password}"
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
        yield Consumer(folder / "log")
    finally:
        slapd.kill()
        slapd.wait()
