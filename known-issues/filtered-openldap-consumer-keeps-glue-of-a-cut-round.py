"""An OpenLDAP consumer has a filter. Its connection is lost while it is being sent a rename.
A whole result follows. (Control: the connection holds.)

Expected: its database has no cn=UUID entry. Seen: hidden glue of that name stays for good.

Cause: the glue that clears a name (OpenLdapDelivery) has entryUUIDs that only its own round knows.
The end of a whole result deletes only entries that match the consumer's filter.
"""

import re
import socket
import subprocess
import threading
from lib import ADD, ADMIN, BASE, FAULT, MOD, RENAME, Client, Lab, Stop
from lib import case, check, group, person, team, temp, until, user

CONFIG = """include /etc/ldap/schema/core.schema
include /etc/ldap/schema/cosine.schema
include /etc/ldap/schema/inetorgperson.schema
include /etc/ldap/schema/nis.schema
modulepath /usr/lib/ldap
moduleload back_mdb
moduleload ppolicy
database mdb
suffix "{base}"
rootdn "cn=root,{base}"
directory "{folder}"
overlay ppolicy
syncrepl rid=1 provider=ldap://127.0.0.1:{port} type=refreshAndPersist retry="1 +"
  searchbase="{base}" bindmethod=simple binddn="{admin}" credentials="{password}"
  filter="(|(memberOf={group})(dc=*)(ou=*))"
"""
PORT = 3890


def carry(source, target, cut):
    """Passes whole messages. The first that holds glue is the last, unless cut is set."""
    stream = source.makefile("rb")
    try:
        while head := stream.read(2):
            size = stream.read(head[1] - 128) if head[1] > 128 else b""
            body = stream.read(int.from_bytes(size or head[1:], "big"))
            target.sendall(head + size + body)
            if FAULT and b"glue" in body and not cut.is_set():
                cut.set()
                break
        target.shutdown(socket.SHUT_WR)
    except OSError:
        pass


def relay(listener, port, cut):
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", port))
        for ends in (client, server), (server, client):
            threading.Thread(target=carry, args=(*ends, cut), daemon=True).start()


def arrives(uid):
    if not until(lambda: Client(PORT, user(uid), "pw").code == 0, 20):
        raise Stop(f"cannot sign in as {uid} on the consumer")


@case
def main():
    with Lab(2, entries=[person("ann"), team("vpn", user("ann"))], heap="400m") as lab:
        listener, folder = socket.create_server(("127.0.0.1", 0)), temp()
        route = listener, lab.ports["s0"], threading.Event()
        threading.Thread(target=relay, args=route, daemon=True).start()
        (config := folder / "slapd.conf").write_text(
            CONFIG.format(
                base=BASE,
                folder=folder,
                port=listener.getsockname()[1],
                admin=ADMIN,
                password=lab.password,
                group=group("vpn"),
            )
        )
        url = f"ldap://127.0.0.1:{PORT}"
        slapd = subprocess.Popen(
            ["/usr/sbin/slapd", "-d", "0", "-f", config, "-h", url]
        )
        try:
            arrives("ann")
            lab.admin().must(RENAME(user("ann"), user("anna")))
            arrives("anna")
            lab.admin().must(ADD(person("bob")))
            lab.admin().must(MOD(group("vpn"), "add", "member", user("bob")))
            arrives("bob")
            export = ["/usr/sbin/slapcat", "-f", config]
            shelf = re.compile(rb"^dn: cn=[-0-9a-f]{36},", re.M)
            check(
                until(lambda: not shelf.search(subprocess.check_output(export)), 5),
                "the consumer keeps glue",
            )
        finally:
            slapd.kill()
