"""One site of five servers splits into s0 and s1, and the other three. Ada is deleted on s3, and
then signs in on s0. (Control: no split.)

Expected: once a write is acknowledged, every server of its site that answers shows it. Seen: s0
signs ada in until the heal.

Cause: reads go on in each part of a split site, and no lease crosses the split.
"""

from lib import DELETE, FAULT, Stop, case, check, person, until, user
from sites_lib import small_lab, steady


@case
def main():
    with small_lab(5, entries=[person("ada")]) as lab:
        steady(lab)
        if FAULT:
            lab("partition", "s0,s1")
        admin = lab.admin("s3")
        if not until(lambda: admin.do(DELETE(user("ada"))).code in (0, 32)):
            raise Stop("the larger part saves no write")
        stale = until(lambda: lab.signs_in("s0", user("ada")) == 0, 10)
        check(not stale, "the deleted user signs in")
        return f"ada {'signs in' if stale else 'does not sign in'} after her delete"
