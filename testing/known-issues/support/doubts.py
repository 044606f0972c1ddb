"""A plain write that races an increment, and is in doubt in a cut-off site."""

import re
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import ldap

from case import until
from entries import PEOPLE, person, replace, user, values
from links import Links, between, relayed
from small_lab import SmallLab, small_lab

COUNTER = user("counter")
OTHERS = [f"p{number}" for number in range(100)]


def stores(lab: SmallLab, server: str, text: bytes) -> bool:
    with suppress(OSError):
        files = (file for file in lab.data(server).rglob("*") if file.is_file())
        return any(text in file.read_bytes() for file in files)
    return False


def find_owner(lab: SmallLab) -> str:
    lab.admin().must(replace(PEOPLE, only_if="(ou=people)", description="owned"))
    taken = r"(?m)^(\S+).*now makes the.* conditional writes"
    times = ((at, name) for name in lab.urls for at in re.findall(taken, lab.log(name)))
    return max(times)[1]


def write_unseen(links: Links, server: str) -> None:
    """The server sets the counter to 500, and all that it sends is held from just before."""
    for attempt in range(12):
        client, mark = links.lab.admin(server), b"unanswered write %d." % attempt
        for number in range(10):
            client.must(replace(user("p0"), description=str(number)))
        links.hold(between([server], links.lab.urls))
        edits = ("uidNumber", b"500"), ("carLicense", mark)
        client.link.modify_ext(COUNTER, [(ldap.MOD_REPLACE, *edit) for edit in edits])
        if until(lambda: stores(links.lab, server, mark), 0.5):
            return
        client.close()  # Its lease had just run out.
        time.sleep(0.3)
        links.hold(set())
        time.sleep(2)
    raise TimeoutError("the server made no write while its links were held")


@contextmanager
def doubted_write(cut: bool = True) -> Iterator[tuple[Links, list[str]]]:
    """The owner moves the counter from 600 to 601, while the other site sets it to 500. The
    sites are cut apart, and the other saves 5,000 writes. Yields the links, and that site.
    """
    classes = ["inetOrgPerson", "extensibleObject"]
    entries = [person("counter", objectClass=classes, uidNumber="600")]
    entries += map(person, OTHERS)
    with small_lab(6, entries, "--sites=2") as lab, relayed(lab) as links:
        owner = find_owner(lab)
        home, away = sorted(links.sites, key=lambda site: owner not in site)
        links.delays = dict.fromkeys(between(home, away), 0.25)
        writer = lab.admin(owner)
        for number in range(3):
            writer.must(replace(PEOPLE, only_if="(ou=people)", description=str(number)))
        write_unseen(links, away[-1])
        mark = b"the increment's mark"
        edits = (ldap.MOD_INCREMENT, "uidNumber", b"1"), (ldap.MOD_REPLACE, "sn", mark)
        writer.link.modify_ext(COUNTER, edits)
        end = time.monotonic() + 10
        while not stores(lab, owner, mark):
            assert time.monotonic() < end, "the owner did not make the increment"
            time.sleep(0.005)
        links.hold(links.wan if cut else set())
        time.sleep(12)
        client = lab.admin(away[1])
        for number in range(50):
            edit = [(ldap.MOD_REPLACE, "title", b"%d" % number)]
            sent = [client.link.modify_ext(user(uid), edit) for uid in OTHERS]
            for uid, request in zip(OTHERS, sent):
                if client.do(lambda link: link.result3(request)).code:
                    client.must(replace(user(uid), title=str(number)))
        yield links, away


def counter_after_the_heal(links: Links) -> str:
    links.delays = {}
    links.hold(set())
    links.lab.settle()
    return links.lab.admin().must(values(COUNTER, "uidNumber"))[0]
