"""No fault. An attribute is defined with caseExactMatch, and names the entries badge=Ab and badge=ab.
(Control: the second is badge=cd.)

Expected: two entries. Seen: the second name finds the first entry, and its add gets
entryAlreadyExists (68).

Cause: Rdn.normalize knows only the built-in schema, so that a name's key is the same on every
server whatever definitions have reached it.
"""


from lib import ADD, BASE, FAULT, Lab, MOD, READ, case, check

BADGE = "( 1.3.6.1.4.1.32473.1 NAME 'badge' SUP name EQUALITY caseExactMatch )"


def device(badge):
    classes = ["device", "extensibleObject"]
    return f"badge={badge},{BASE}", {"objectClass": classes, "cn": "x", "badge": badge}


@case
def main():
    with Lab(2, heap="512m", settings=["cache-size=64M"]) as lab:
        admin, second = lab.admin(), device("ab" if FAULT else "cd")
        admin.must(MOD("cn=schema", "add", "attributeTypes", BADGE))
        admin.must(ADD(device("Ab")))
        read = admin.answer(READ(second[0], "1.1")).code
        added = admin.answer(ADD(second)).code
    check(read == 32, "another entry answers to the name")
    check(added == 0, "the name cannot be taken")
    return f"the read got {read}, and the add {added}"
