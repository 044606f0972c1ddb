"""A job adds a unit and two accounts. An administrator makes the unit the base of a dynamic group.
She puts one account in a group by a `uniqueMember` with a UID, and the other by `memberUid`, after
which the job renames that one. The operator undoes the job. (Control: she names each in a `seeAlso`
too.)

Expected (docs/history.md): the undo deletes no entry that someone has since "put in a group" or
"named in a value such as manager or owner".

Today: it deletes all three, and exits 0.

Cause: EntryUses.canName knows neither `memberURL` nor a `uniqueMember` that has no link.
EntryUses.of looks only for the `uid` that the entry has now.
"""

from kit.base import ADD, FAULT, RENAME, SET, Lab, case, check, group, person, user
from kit.known import unit, values
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main() -> str:
    with Lab(2, entries=[*JOB_ENTRIES, person("ann")], **SMALL) as lab:
        admin, author = lab.admin(), job(lab)
        since = now()
        added = [unit("ward"), person("eve"), person("kim")]
        author.save(map(ADD, added))
        ward, eve, kim = (dn for dn, _ in added)
        for kind, name, value in (
            ("groupOfURLs", "memberURL", f"ldap:///{ward}??sub?(sn=*)"),
            ("groupOfUniqueNames", "uniqueMember", eve + "#'01'B"),
            ("posixGroup", "memberUid", "kim"),
        ):
            admin.must(
                ADD((group(name), {"objectClass": kind, "cn": name, name: value}))
            )
        if not FAULT:
            admin.must(SET(user("ann"), seeAlso=[ward, eve, kim]))
        author.must(RENAME(kim, renamed := user("kim.lee")))
        code, _ = undo(lab, since, "--server", "s0")
        gone = [
            dn.partition(",")[0]
            for dn in (ward, eve, renamed)
            if values(admin, dn, "objectClass") is None
        ]
        check(not gone, "entries that are in use are deleted")
        return f"undo exits {code}, and has deleted {gone}"
