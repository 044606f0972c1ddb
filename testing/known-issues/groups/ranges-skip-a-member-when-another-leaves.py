"""A client reads a group of 20 as `member;range=0-9` and `member;range=10-*`. Between the
two, a member of the first range leaves. (Control: nobody leaves.)

Expected: ranges return parts of a group (docs/active-directory.md), and a read in pages
misses nothing that was there throughout (docs/storage.md).

Today: the client never gets the eleventh member, whom nobody touched. A job that copies
the group takes that member's access away.

Cause: ValueRange.cut goes by position in the group as it is at each request.
"""

from kit.base import FAULT, MOD, case, check, group, person, team, user
from kit.signin import Tiny

NAMES = [f"user{n:02}" for n in range(20)]


@case
def main() -> str:
    with Tiny(entries=[*map(person, NAMES), team("staff", *map(user, NAMES))]) as lab:
        reader, staff = lab.admin(), group("staff")
        [first] = reader.get(staff, "member;range=0-9").values()
        if FAULT:
            lab.admin().must(MOD(staff, "delete", "member", first[0]))
        [rest] = reader.get(staff, "member;range=10-*").values()
        missed = set(reader.get(staff, "member")["member"]) - {*first, *rest}
        check(not missed, "the ranges skip someone who was a member throughout")
    return f"the client misses {sorted(missed)}"
