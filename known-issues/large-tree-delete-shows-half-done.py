"""No fault. One client deletes a unit of 30,000 people with the tree delete control, while another
reads three of them again and again. (Control: a unit of 3,000.)

Expected: a write appears whole or not at all, so nobody is read after another was missing. Seen:
some are gone while others are still there.

Cause: a tree delete is written as changes of at most 4,096 entries.
"""

from ldap.controls import RequestControl

from lib import DELETE, FAULT, PEOPLE, READ, Stop, case, check, later, person, user
from sites_lib import small_lab

TREE_DELETE = RequestControl("1.2.840.113556.1.4.805", True)


@case
def main():
    size = 30_000 if FAULT else 3_000
    with small_lab(2, entries=[person(f"u{n}") for n in range(size)]) as lab:
        reader, codes = lab.admin(), []
        deleting = later(lab.admin().do, DELETE(PEOPLE), TREE_DELETE)
        while not deleting.done():
            for n in 0, size // 2, size - 1:
                codes.append(reader.do(READ(user(f"u{n}"), "1.1")).code)
        if deleting.result().code:
            raise Stop(f"the delete got result {deleting.result().code}")
    late = codes[codes.index(32) :].count(0) if 32 in codes else 0
    check(not late, "the delete shows half done")
    return f"{late} reads found a person after another was gone"
