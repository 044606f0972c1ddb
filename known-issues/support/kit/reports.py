"""What the cases from public reports share: an export of Active Directory, one-time codes, a Kerberos realm, GnuPG and a read-only server."""

import base64
import os
import re
import struct
import time

from kit.base import Lab, Stop, encoded, ssha, temp, until

SMALL = {"heap": "384m", "settings": ["cache-size=32M"]}
GENERAL = "cn=password-policy,cn=config"
DOMAIN = "dc=clinic,dc=test"
STAFF = f"ou=Staff,{DOMAIN}"
MINUTE, DAY = 60, 86400
GLOBAL_SECURITY, LOCAL_SECURITY, GLOBAL_LIST = "-2147483646", "-2147483644", "2"
USER_CLASSES = ["top", "person", "organizationalPerson", "user"]


def staff(cn):
    return f"cn={cn},{STAFF}"


def ago(seconds):
    return str(int(time.time() - seconds + 11644473600) * 10**7)


def interval(seconds):
    return str(-seconds * 10**7)


def sid(rid):
    return b"\1\5\0\0\0\0\0\5" + struct.pack("<5I", 21, 11, 22, 33, rid)


def ad_user(cn, rid, **more):
    """It has a hash of "pw", which stands for the password that its first sign-in stores."""
    return staff(cn), {
        "objectClass": USER_CLASSES,
        "cn": cn,
        "sn": cn,
        "name": cn,
        "sAMAccountName": cn.split()[0].lower(),
        "objectSid": sid(rid),
        "userAccountControl": "512",
        "pwdLastSet": ago(DAY),
        "userPassword": ssha("pw"),
        **more,
    }


def ad_group(cn, rid, *members, kind=GLOBAL_SECURITY):
    types = {
        GLOBAL_SECURITY: "268435456",
        GLOBAL_LIST: "268435457",
        LOCAL_SECURITY: "536870912",
    }
    return staff(cn), {
        "objectClass": ["top", "group"],
        "cn": cn,
        "name": cn,
        "sAMAccountName": cn,
        "objectSid": sid(rid),
        "groupType": kind,
        "sAMAccountType": types[kind],
        "member": list(members),
    }


def domain_lab(entries, **domain_policy):
    """A lab with the import of a small domain, in the form that ldifde writes."""
    top = {
        "objectClass": ["top", "domain", "domainDNS"],
        "dc": "clinic",
        "maxPwdAge": interval(42 * DAY),
        "minPwdLength": "7",
        "lockoutThreshold": "5",
        "lockoutDuration": interval(30 * MINUTE),
        "lockOutObservationWindow": interval(30 * MINUTE),
        **domain_policy,
    }
    with open(file := temp() / "domain.ldf", "w", newline="\r\n") as out:
        for dn, entry in [
            (DOMAIN, top),
            (
                STAFF,
                {
                    "objectClass": ["top", "organizationalUnit"],
                    "ou": "Staff",
                    "name": "Staff",
                },
            ),
            *entries,
        ]:
            lines = [
                f"{name}:: {base64.b64encode(value).decode()}\n"
                for name, values in {**entry, "objectGUID": os.urandom(16)}.items()
                for value in encoded(values)
            ]
            out.write(f"dn: {dn}\nchangetype: add\n{''.join(lines)}\n")
    return Lab(2, file=file, base=DOMAIN, **SMALL)


def join_read_only(lab, group_name, name="r1"):
    lab("join", name, "--read-only", "--group", group_name)
    lab.ports[name] = int(re.search(rf"^{name} ldap://\S+:(\d+)", lab("urls"), re.M)[1])
    if not until(lambda: lab.serves(name), 120):
        raise Stop(f"{name} does not serve")
