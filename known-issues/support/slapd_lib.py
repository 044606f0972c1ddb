"""Debian's OpenLDAP as a consumer of the change feed, with the recipe of docs/feed.md."""

import contextlib
import re
import signal
import subprocess

from lib import ADMIN, BASE, PORT, READ, Client, Stop, temp, until, user

ROOT = f"cn=root,{BASE}"


class Consumer:
    def __init__(self, folder, port):
        self.log, self.config, self.port = folder / "log", folder / "slapd.conf", port

    def start(self, debug="none"):
        with open(self.log, "w") as log:
            self.process = subprocess.Popen(
                ["/usr/sbin/slapd", "-d", debug, "-f", self.config]
                + ["-h", f"ldap://127.0.0.1:{self.port}"],
                stdout=log,
                stderr=log,
            )

    def stop(self, how=signal.SIGTERM):
        self.process.send_signal(how)
        self.process.wait()

    def signs_in(self, uid):
        return Client(self.port, user(uid), "pw").code == 0

    def await_sign_in(self, uid):
        if not until(lambda: self.signs_in(uid), 20):
            raise Stop(f"cannot sign in as {uid} on the consumer")

    def export(self):
        return subprocess.check_output(["/usr/sbin/slapcat", "-f", self.config])

    def has_shelf(self):
        """The feed parks entries below cn=UUID while their names change."""
        return bool(re.search(rb"^dn: cn=[-0-9a-f]{36},", self.export(), re.M))

    def has(self, dn):
        client = Client(self.port, ROOT, "secret")
        code = client.do(READ(dn, "1.1")).code
        client.close()
        return code == 0

    def await_entry(self, dn):
        if not until(lambda: self.has(dn), 20):
            raise Stop(f"OpenLDAP did not get {dn}: {self.log.read_text()}")


@contextlib.contextmanager
def consumer(lab, schema="", wanted="(objectClass=*)", port=None, number=0):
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
    made = Consumer(folder, PORT + 320 + number)
    made.start()
    try:
        yield made
    finally:
        made.stop(signal.SIGKILL)
