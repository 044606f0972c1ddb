"""In Active Directory a distribution group gives no rights. Ann is in the list
"newsletter", which is a member of the security group "pharmacy". The domain is
imported, and a second list is added with groupType 2. (Control: both lists are security
groups.)

Expected: as on Samba 4.17, her tokenGroups has neither group, and
(sAMAccountType=268435456), by which applications pick security groups, leaves the new
list out. Today: tokenGroups has both, so she gains the pharmacy's rights at the switch;
and the filter finds the new list.

Cause: ViewValues works out tokenGroups and sAMAccountType without reading groupType.
"""

import ldap

from kit.base import ADD, FAULT, case, check
from kit.reports import (
    DOMAIN,
    GLOBAL_LIST,
    GLOBAL_SECURITY,
    LOCAL_SECURITY,
    ad_group,
    ad_user,
    domain_lab,
    sid,
    staff,
)


@case
def main():
    kind = GLOBAL_LIST if FAULT else GLOBAL_SECURITY
    entries = [
        ad_user("ann", 1101),
        ad_group("nurses", 1110, staff("ann")),
        ad_group("newsletter", 1111, staff("ann"), kind=kind),
        ad_group("pharmacy", 1112, staff("newsletter"), kind=LOCAL_SECURITY),
    ]
    with domain_lab(entries) as lab:
        admin = lab.admin()
        held = admin.ldap.search_s(
            staff("ann"), ldap.SCOPE_BASE, attrlist=["tokenGroups"]
        )[0][1].get("tokenGroups", [])
        rids = [rid for rid in (1110, 1111, 1112) if sid(rid) in held]
        admin.must(
            ADD(
                (
                    staff("choir"),
                    {
                        "objectClass": "group",
                        "sAMAccountName": "choir",
                        "groupType": kind,
                        "member": staff("ann"),
                    },
                )
            )
        )
        found = bool(admin.find("(&(cn=choir)(sAMAccountType=268435456))", DOMAIN))
    check(
        rids == ([1110] if FAULT else [1110, 1111, 1112]),
        "tokenGroups counts a mailing list",
    )
    check(found != FAULT, "a new mailing list has the type of a security group")
    return f"tokenGroups has {rids}, and the filter for security groups {'finds' if found else 'misses'} the new group"
