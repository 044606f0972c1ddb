"""A client reads people in pages, sorted by `roomNumber`. After the first page, the last
person gets the lowest number. (Control: her title changes.)

Expected (RFC 2891): the entries come in the order of the values that they show.

Today: she comes last, with the lowest number.

Cause: ServerSideSort keeps each entry's key and ID, and reads the entry when it is sent.
"""

import ldap
from ldap.controls import SimplePagedResultsControl
from ldap.controls.sss import SSSRequestControl

from case import FAULT, case
from entries import PEOPLE, person, replace, user
from small_lab import Client, small_lab


def page(reader: Client, size: int, cookie: bytes) -> tuple[list[str], bytes]:
    controls = [
        SSSRequestControl(True, ["roomNumber"]),
        SimplePagedResultsControl(True, size, cookie),
    ]
    search = PEOPLE, ldap.SCOPE_SUBTREE, "(roomNumber=*)", ["roomNumber"]
    _, found, _, answers = reader.must(
        lambda link: link.result3(link.search_ext(*search, serverctrls=controls))
    )
    rooms = [attributes["roomNumber"][0].decode() for _, attributes in found]
    return rooms, next(
        c.cookie for c in answers if isinstance(c, SimplePagedResultsControl)
    )


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person(f"p{n}", roomNumber=str(n)) for n in range(1, 5)]) as lab:
        reader = lab.admin()
        rooms, cookie = page(reader, 2, b"")
        lab.save("s0", replace(user("p4"), **{"roomNumber" if FAULT else "title": "0"}))
        rooms += page(reader, 9, cookie)[0]
    return rooms == sorted(rooms), f"the pages give the rooms {', '.join(rooms)}"
