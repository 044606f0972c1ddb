"""A group lists Bob by a uniqueMember with a UID. Bob is renamed, and a job then removes
the value. The operator undoes the job. (Control: no rename.)

Expected: the value is back, or the undo exits 1.
"""

from kit.base import BASE, FAULT, Lab, MOD, RENAME, case, check, person, user
from kit.recovery import JOB_ENTRIES, SMALL, job, now, undo


@case
def main():
    panel = "cn=panel," + BASE
    with Lab(
        2,
        entries=[
            *JOB_ENTRIES,
            person("ann"),
            person("bob"),
            (
                panel,
                {
                    "objectClass": "groupOfUniqueNames",
                    "cn": "panel",
                    "uniqueMember": user("ann"),
                },
            ),
        ],
        **SMALL,
    ) as lab:
        admin, sync = lab.admin(), job(lab, kind="administrator")
        members = lambda: sorted(*admin.get(panel, "uniqueMember").values())
        admin.must(MOD(panel, "add", "uniqueMember", user("bob") + "#'01'B"))
        FAULT and admin.must(RENAME(user("bob"), user("rob")))
        before, since = members(), now()
        sync.must(
            MOD(
                panel,
                "delete",
                "uniqueMember",
                next(value for value in before if "#" in value),
            )
        )
        runs = [(undo(lab, since), members()) for _ in range(2)]
        check(
            all(code or after == before for (code, _), after in runs),
            "the member is not back",
        )
        return f"before: {before}; runs: {runs}"
