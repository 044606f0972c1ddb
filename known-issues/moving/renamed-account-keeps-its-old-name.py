"""In Active Directory `name` is always the value of the entry's RDN, and tools show and
search it. Ann Lee is imported, and then renamed to Ann Ng. (Control: she is imported
under the new name.)

Expected: as on Samba 4.17, `name` is "Ann Ng", and (name=Ann Lee) finds nobody. Today:
`name` stays "Ann Lee" for good, and that filter finds her.

Cause: EntryReader stores the export's `name` as an ordinary value, and no View or
rename keeps it equal to the RDN.
"""

from kit.base import FAULT, RENAME, case, check
from kit.reports import DOMAIN, ad_user, domain_lab, staff


@case
def main():
    with domain_lab([ad_user("Ann Lee" if FAULT else "Ann Ng", 1101, sn="Ng")]) as lab:
        admin = lab.admin()
        if FAULT:
            admin.must(RENAME(staff("Ann Lee"), staff("Ann Ng")))
        name, found = admin.get(staff("Ann Ng"), "*").get("name"), admin.find(
            "(name=Ann Lee)", DOMAIN
        )
    check(name == ["Ann Ng"] and not found, "name is not the entry's name")
    return f"name is {name}, and the old name finds {len(found)}"
