"""No fault. A file from 389-ds has an aci that denies reading home phones, with a targetfilter.
(Control: it has no targetfilter.)

Expected: another person cannot read a home phone after the import. Seen: she can.

Cause: a read rule has no filter, so OldAci does not translate it. The report warns of that.
"""

from lib import FAULT, PEOPLE, case, check, person
from sites_lib import small_lab

WARD = f"ou=ward,{PEOPLE}"


@case
def main():
    aci = (
        ('(targetfilter="(objectClass=person)")' if FAULT else "")
        + '(targetattr="homePhone")(version 3.0; acl "phones";'
        + ' deny (read,search,compare) userdn="ldap:///anyone";)'
    )
    ward = WARD, {"objectClass": "organizationalUnit", "ou": "ward", "aci": aci}
    ada = f"uid=ada,{WARD}", person("ada", homePhone="555")[1]
    bo = person("bo")
    with small_lab(2, entries=[ward, ada, bo]) as lab:
        lab.admin()
        seen = lab.client("s0", bo[0], "pw").get(ada[0], "homePhone")
        check(not seen, "an attribute that the old server hid can be read")
        return f"she reads {seen or 'nothing'}"
