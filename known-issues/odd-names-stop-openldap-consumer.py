"""OpenLDAP consumes the feed with the recipe of docs/feed.md. One at a time, an entry is added
that Ratchet takes, and then another person's password is reset: a name of 130 Cyrillic letters
(260 bytes), a name with two values of one type, and a `manager` whose value has such an RDN, an
objectSid or an accented gecos.

Expected: the reset reaches OpenLDAP. Seen: it retries for ever (80 or 21), and takes nothing
until the entry is deleted. Needs Debian's slapd.

Cause: OpenLdapForms never looks at the entry's own DN, and OpenLdapValues.isName judges an RDN
by Ratchet's schema and allows a type twice.
"""

import time
from connectors_lib import Slapd, syncrepl
from lib import (
    ADD,
    BASE,
    Client,
    DELETE,
    FAULT,
    Lab,
    PEOPLE,
    SET,
    Stop,
    case,
    check,
    person,
    problems,
    ssha,
    until,
    user,
)

LONG = "ж" * (130 if FAULT else 30)
device = lambda rdn, *names: (
    f"{rdn},{PEOPLE}",
    {"objectClass": "device", "cn": list(names)},
)
ODD = {
    "long name": device("cn=" + LONG, LONG),
    "cn twice": device("cn=a+cn=b" if FAULT else "cn=a", "a", "b"),
    **{
        "manager " + rdn: person("b", manager=f"{rdn if FAULT else 'cn=a'},{BASE}")
        for rdn in ("cn=a+cn=b", "objectSid=S-1", "gecos=Zoë")
    },
}


@case
def main():
    with Lab(
        2, entries=[person("ann")], heap="512m", settings=["cache-size=128M"]
    ) as lab, Slapd(more=syncrepl(lab)) as copy:
        admin = lab.admin()

        def follows(seconds):
            admin.must(
                SET(user("ann"), userPassword=ssha(password := str(time.time())))
            )
            return until(
                lambda: Client(copy.port, user("ann"), password).code == 0, seconds
            )

        for what, entry in ODD.items():
            if not follows(30):
                raise Stop("OpenLDAP does not follow")
            if admin.do(ADD(entry)).code == 0:
                time.sleep(0.5)
                check(follows(5), what + " stops OpenLDAP")
                admin.must(DELETE(entry[0]))
        return f"{len(problems)} of {len(ODD)} stop it"
