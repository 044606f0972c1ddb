"""Two sites add uid=eve during a cut, and a backup is taken. Their unit is deleted and added anew.
A group then lists uid=eve, `recover` adds the loser again, and a new eve is added. (Control: the
loser is not recovered.)

Expected: the new eve is the member. Seen: the loser is, though it does not have the name.

Cause: a loser's copy is added under the plain name and marked, so it is the first to take that name.
"""

from lib import ADD, BASE, DELETE, FAULT, Stop, case, check, group, person, team, temp
from sites_lib import small_lab

UNIT = f"ou=icu,{BASE}", {"objectClass": "organizationalUnit", "ou": "icu"}
EVE = f"uid=eve,{UNIT[0]}", person("eve")[1]


@case
def main():
    with small_lab(4, sites=2, entries=[UNIT]) as lab:
        a, b = lab.split()
        a.must(ADD(EVE))
        b.must(ADD(EVE))
        lab("heal")
        lab.settle()
        code, text = lab.command("backup", file := temp() / "backup")
        if code:
            raise Stop(text)
        loser = a.find("(uid=*CNF:*)")[0]
        for dn in loser, EVE[0], UNIT[0]:
            a.must(DELETE(dn))
        a.must(ADD(UNIT))
        a.must(ADD(team("staff", EVE[0])))
        if FAULT:
            code, text = lab.command("recover", file, loser, "--server", "s0")
            if "added again" not in text:
                raise Stop(text)
        a.must(ADD(EVE))
        members = a.get(group("staff"), "member")["member"]
    check(members == [EVE[0]], "the loser has the membership")
    return f"the members are {members}"
