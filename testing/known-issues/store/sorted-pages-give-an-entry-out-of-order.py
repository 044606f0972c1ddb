"""A client reads people in pages, sorted by `roomNumber`. After the first page, the last
person gets the lowest number. (Control: her title changes.)

Expected (RFC 2891): the entries come in the order of the values that they show.

Today: she comes last, with the lowest number.

Cause: ServerSideSort keeps each entry's key and ID, and reads the entry when it is sent.
"""

from kit.base import FAULT, PEOPLE, SEARCH, SET, Page, case, check, person, user
from kit.signin import Tiny
from ldap.controls.sss import SSSRequestControl


@case
def main() -> str:
    people = [person(f"p{n}", roomNumber=str(n)) for n in range(1, 5)]
    search = SEARCH("(roomNumber=*)", "roomNumber", base=PEOPLE)
    order = SSSRequestControl(True, ["roomNumber"])
    with Tiny(entries=people) as lab:
        reader = lab.admin()
        first = reader.must(search, order, Page(True, 2, b""))
        lab.admin().must(SET(user("p4"), **{"roomNumber" if FAULT else "title": "0"}))
        rest = reader.must(search, order, Page(True, 9, first.cookie))
        rooms = [entry["roomnumber"][0] for _, entry in first.entries + rest.entries]
        check(rooms == sorted(rooms), "an entry is out of order")
    return f"the pages give the rooms {', '.join(rooms)}"
