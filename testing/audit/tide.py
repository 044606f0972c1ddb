"""Large backlogs. A *tide* rewrites some attributes and groups of 7,000 of the crowd.

No change of a tide hides another, so one that a server skips shows afterwards. The
requests are encoded here, because python-ldap sends only a few thousand a second.
"""

import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import BinaryIO
from urllib.parse import urlsplit

from ldap import SCOPE_SUBTREE

import crowd
import population as people
from client import Client
from record import Entry, Op
from settle import Settler

NUMBERS = [
    n
    for n in range(crowd.SIZE)
    if n % crowd.UNITS >= crowd.RENAMED_UNITS and f"c{n}" not in crowd.RESTLESS
]
# Each side of a partition has its own attributes and groups.
ATTRIBUTES = (
    ("mail", "givenName", "roomNumber", "l", "st", "initials"),
    ("displayName", "sn", "street", "postalCode", "carLicense", "employeeType"),
)
GROUPS = (("tide0", "tide2", "tide4"), ("tide1", "tide3", "tide5"))
MEMBERS_AN_EDIT = 100
ADD, DELETE, REPLACE = 0, 1, 2
# For a repeated edit of a group, 16 and 20 say that the first sending took effect.
SAVED, REPEAT = (0, 16, 20), (None, 3, 51, 52)


def _group(name: str) -> str:
    return f"cn={name},{crowd.ROOT}"


def _inside(number: int, level: int) -> bool:
    return level > 0 and (number + level) % 2 == 0


def _value(number: int, level: int) -> str:
    return f"t{level}x{number}"


def entries() -> Iterator[tuple[str, Entry]]:
    for name in sum(GROUPS, ()):
        yield _group(name), {"objectClass": ["groupOfMembers"], "cn": [name]}


def _ber(tag: int, *parts: bytes) -> bytes:
    body = b"".join(parts)
    return bytes([tag, 0x82]) + len(body).to_bytes(2) + body


def _text(text: str) -> bytes:
    return _ber(0x04, text.encode())


def _modify(dn: str, how: int, attribute: str, *given: str) -> bytes:
    values = _ber(0x30, _text(attribute), _ber(0x31, *map(_text, given)))
    return _ber(0x66, _text(dn), _ber(0x30, _ber(0x30, bytes([0x0A, 1, how]), values)))


def _next(data: BinaryIO) -> bytes:
    """The content of the next element."""
    _, length = data.read(2)
    if length > 0x7F:
        length = int.from_bytes(data.read(length & 0x7F))
    return data.read(length)


def _exchange(url: str, requests: list[bytes], wait: float) -> list[int | None]:
    """Sends all at once. The result codes are None from where the connection broke."""
    codes: list[int | None] = [None] * len(requests)
    first = 1 << 24  # So that each message ID takes four bytes.
    stream = b"".join(
        _ber(0x30, b"\x02\x04", (first + n).to_bytes(4), request)
        for n, request in enumerate(requests)
    )
    address = (urlsplit(url).hostname, urlsplit(url).port or 389)
    with suppress(OSError, ValueError), socket.create_connection(address, wait) as link:
        sender = threading.Thread(target=_send, args=[link, stream], daemon=True)
        sender.start()
        answers = link.makefile("rb")
        for _ in requests:
            answer = _next(answers)
            if answer[:2] != b"\x02\x04":
                break  # A notice of disconnection.
            skip = answer[7] & 0x7F if answer[7] > 0x7F else 0
            codes[int.from_bytes(answer[2:6]) - first] = answer[10 + skip]
    return codes


def _send(link: socket.socket, stream: bytes) -> None:
    with suppress(OSError):
        link.sendall(stream)


class Tide:
    def __init__(self, settler: Settler, password: str, height: int) -> None:
        self._settler, self._height = settler, height
        secret = _ber(0x80, password.encode())
        self._bind = _ber(0x60, b"\x02\x01\x03", _text(people.ADMIN), secret)
        self._levels = [0, 0]

    def rise(self, *servers: str) -> int:
        """One server, or one on each side of a partition. Says how much each wrote."""
        with ThreadPoolExecutor(2) as pool:
            return min(pool.map(self._rise, (0, 1), (servers * 2)[:2]))

    def _rise(self, side: int, server: str) -> int:
        count = 0
        for _ in range(self._height):
            self._levels[side] += 1
            requests = list(self._requests(side, self._levels[side]))
            self._save(server, requests)
            count += len(requests)
        return count

    def _requests(self, side: int, level: int) -> Iterator[bytes]:
        """Updates of one entry wait for each other, so they are sent far apart."""
        for attribute in ATTRIBUTES[side]:
            for n in NUMBERS:
                yield _modify(crowd.first_dn(n), REPLACE, attribute, _value(n, level))
        for how, wanted in ((ADD, level), (DELETE, level - 1)):
            dns = [crowd.first_dn(n) for n in NUMBERS if _inside(n, wanted)]
            for at in range(0, len(dns), MEMBERS_AN_EDIT):
                for group in map(_group, GROUPS[side]):
                    yield _modify(group, how, "member", *dns[at : at + MEMBERS_AN_EDIT])

    def _save(self, server: str, requests: list[bytes]) -> None:
        recorder = self._settler.recorder
        start = progress = recorder.now()
        count, refusals = len(requests), set()
        saved: tuple[int, ...] = SAVED[:1]
        while requests:
            if recorder.now() > progress + self._settler.bound:
                self._settler.overdue(server, progress, "save a tide")
            bound, *codes = _exchange(
                self._settler.url(server), [self._bind, *requests], self._settler.bound
            )
            if bound == 0:
                refusals |= set(codes) - {*saved, *REPEAT}
                left = [r for r, code in zip(requests, codes) if code in REPEAT]
                progress = recorder.now() if len(left) < len(requests) else progress
                requests, saved = left, SAVED
            time.sleep(0.1)
        seen = {"changes": count, "refusals": sorted(refusals, key=str)}
        recorder.write(Op("tide", "", "", start, recorder.now(), 0, "tide", seen=seen))

    def sound(self, *servers: str) -> None:
        """Each server must already show every tide."""
        for query, attributes, due in self._questions():
            for server in servers:
                done = lambda client: self._ask(client, query, attributes, due)
                self._settler.until(server, "list the tide", done)

    def _questions(self) -> Iterator[tuple[str, list[str], set[str]]]:
        for side, level in enumerate(self._levels):
            attributes, groups = list(ATTRIBUTES[side]), list(GROUPS[side])
            due = {
                f"{crowd.first_dn(n)} {attribute} {_value(n, level)}"
                for n in NUMBERS
                for attribute in attributes
                if level
            }
            yield f"({attributes[0]}=t{level}x*)", attributes, due
            yield f"({attributes[0]}=t{level - 1}x*)", attributes, set()
            inside = [crowd.first_dn(n) for n in NUMBERS if _inside(n, level)]
            due = {f"{_group(group)} member {dn}" for group in groups for dn in inside}
            yield f"(|{''.join(f'(cn={g})' for g in groups)})", ["member"], due

    def _ask(self, client: Client, query: str, names: list[str], due: set[str]) -> bool:
        def digest(found: dict[str, Entry]) -> dict[str, list[str]]:
            rows = {
                f"{dn} {name} {value}"
                for dn, entry in found.items()
                for name in names
                for value in entry.get(name, [])
            }
            return {"lacks": sorted(due - rows)[:20], "adds": sorted(rows - due)[:20]}

        send = lambda link, _: link.search_ext(crowd.ROOT, SCOPE_SUBTREE, query, names)
        return client.start("sounding", "", query, crowd.ROOT, send, digest)().ok
