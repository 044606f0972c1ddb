"""No fault. A dynamic group has URLs for ou=ward and ou=icu. An administrator deletes the second, and
later deletes ou=icu and renames ou=ward to that name. A job then deletes the URL that is left, and
the operator undoes the job. (Control: the unit is renamed to ou=east.)

Expected (docs/history.md): the undo puts back the earlier values.

Today: it exits 0, and the group stays empty.

Cause: Meanings.of goes by what a URL shows as now, so the two have become one value.
AttributePast.byAuthor takes the administrator's delete for an earlier word on the job's URL.
"""

from kit.access import account, ou
from kit.base import ADD, BASE, DELETE, FAULT, MOD, RENAME, case, check, group
from kit.recovery import JOB_ENTRIES, job, now, undo
from kit.signin import Tiny

WARD, ICU = f"ou=ward,{BASE}", f"ou=icu,{BASE}"


@case
def main() -> str:
    nurses = group("nurses")
    urls = [f"ldap:///{base}??sub?(sn=*)" for base in (WARD, ICU)]
    entries = [*JOB_ENTRIES, ou("ward"), ou("icu"), account("ann", WARD)]
    with Tiny(entries=entries) as lab:
        admin, author = lab.admin(), job(lab)
        admin.must(ADD((nurses, {"objectClass": "groupOfURLs", "memberURL": urls})))
        admin.must(MOD(nurses, "delete", "memberURL", urls[1]))
        admin.must(DELETE(ICU))
        admin.must(RENAME(WARD, ICU if FAULT else f"ou=east,{BASE}"))
        before, since = admin.get(nurses, "memberURL"), now()
        author.must(MOD(nurses, "delete", "memberURL", before["memberurl"]))
        code, _ = undo(lab, since, "--server", "s0")
        after = admin.get(nurses, "memberURL")
        check(after == before, "the URL is not back")
    return f"undo exits {code}, and the group has {after}"
