"""Drives Ratchet with ldap3's default settings. Arguments: URL, CA file, administrator's password."""

import ssl
import sys

from ldap3 import ALL, AUTO_BIND_TLS_BEFORE_BIND, MODIFY_ADD, Connection, Server, Tls

url, ca_file, admin_password = sys.argv[1:]
BASE = "dc=fernwood,dc=example"
tls = Tls(validate=ssl.CERT_REQUIRED, ca_certs_file=ca_file, valid_names=["localhost"])
server = Server(url, get_info=ALL, tls=tls)


def connect(dn: str, password: str) -> Connection:
    return Connection(
        server, dn, password, auto_bind=AUTO_BIND_TLS_BEFORE_BIND, raise_exceptions=True
    )


admin = connect(f"cn=admin,{BASE}", admin_password)
assert BASE in server.info.naming_contexts
assert "memberOf" in server.schema.attribute_types

dn = f"uid=zoe,ou=people,{BASE}"
admin.add(dn, "inetOrgPerson", {"cn": "Zoë Åse", "sn": "Åse", "jpegPhoto": b"\xff\0"})
admin.modify(f"cn=staff,ou=groups,{BASE}", {"member": [(MODIFY_ADD, [dn])]})
admin.extend.standard.modify_password(dn, new_password="pässword-1")
admin.modify_dn(dn, "uid=zoe2")
dn = dn.replace("zoe", "zoe2")
assert admin.compare(dn, "sn", "ÅSE")

user = connect(dn, "pässword-1")
assert user.extend.standard.who_am_i() == f"dn:{dn}"
user.search(dn, "(objectClass=*)", attributes=["*", "+"])
entry = user.entries[0]
assert entry.memberOf.values == [f"cn=staff,ou=groups,{BASE}"], entry
assert entry.jpegPhoto.raw_values == [b"\xff\0"]
assert entry.createTimestamp.value.year >= 2025
assert "userPassword" not in entry

pages = admin.extend.standard.paged_search(BASE, "(objectClass=person)", paged_size=2)
assert len({found["dn"] for found in pages}) == 6
admin.delete(dn)
print("done")
