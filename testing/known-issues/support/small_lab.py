"""A small lab that is always torn down, and its clients."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import ldif

from case import require, temp, until
from entries import (
    ADMIN,
    BASE,
    PASSWORD,
    PEOPLE,
    Call,
    Entry,
    bind,
    entry,
    replace,
    unit,
    user,
)
from harness.connection import Connection, Reply
from harness.lab import Lab

PORT = 10_000
BUSY, UNAVAILABLE = 51, 52


class Client(Connection):
    def answer(self, call: Call) -> Reply:
        """Repeats the call for as long as the server says busy or unavailable."""
        replies: list[Reply] = []

        def answered() -> bool:
            replies.append(self.do(call))
            return replies[-1].code not in (BUSY, UNAVAILABLE)

        until(answered)
        return replies[-1]

    def must(self, call: Call) -> Any:
        if (reply := self.answer(call)).code != 0:
            raise RuntimeError(f"a request got {reply.code} {reply.message}")
        return reply.value


def signed_in(url: str, dn: str, password: str) -> Client:
    """Waits until the server serves."""
    require(lambda: result(url, dn, password) == 0, f"a sign-in at {url}")
    client = Client(url, 60)
    client.must(bind(dn, password))
    return client


def result(url: str, dn: str, password: str, *calls: Call) -> int | None:
    """Signs in on a new connection and makes the calls. None means no answer."""
    connection = Connection(url, 10)
    code = connection.do(bind(dn, password)).code
    for call in calls:
        code = connection.do(call).code if code == 0 else code
    connection.close()
    return code


class SmallLab(Lab):
    def succeeds(self, server: str, *calls: Call) -> bool:
        """Whether the server does this for the administrator at the first try."""
        return result(self.urls[server], ADMIN, self.password(), *calls) == 0

    def save(self, server: str, call: Call) -> None:
        require(lambda: self.succeeds(server, call), f"a write on {server}")

    def signs_in(self, server: str, uid: str) -> bool:
        return result(self.urls[server], user(uid), PASSWORD) == 0

    def await_health(self) -> None:
        require(lambda: not self.operate("status", "--check").returncode, "health")

    def admin(self, server: str = "s0") -> Client:
        return signed_in(self.urls[server], ADMIN, self.password())

    def settle(self) -> None:
        require(lambda: not self.operate("verify").returncode, "equal replicas")

    def split(self) -> tuple[Client, Client]:
        """Cuts the two sites of a lab of four apart. Returns a client of each, once both save."""
        self.settle()
        self.lab("partition", "s0,s2", "s1,s3")
        for server in "s0", "s1":
            self.save(server, replace(PEOPLE, description=server))
        return self.admin("s0"), self.admin("s1")


@contextmanager
def small_lab(
    servers: int, entries: Iterable[Entry] = (), *options: str, file: Path | None = None
) -> Iterator[SmallLab]:
    """A healthy lab with these entries or those of the file. The options are those of `lab up`."""
    lab = SmallLab(temp() / "lab")
    if not file:
        with open(file := temp() / "in.ldif", "w") as out:
            top = entry(BASE, objectClass="domain", dc="fernwood")
            for dn, attributes in top, unit("people"), *entries:
                ldif.LDIFWriter(out).unparse(dn, attributes)
    size = f"--servers={servers}", f"--base-port={PORT}", "--set=cache-size=128M"
    try:
        lab.lab("up", f"--ldif={file}", *size, *options)
        lab.await_health()
        yield lab
    finally:
        lab.command("lab", "kill", str(lab.root), *lab.urls)
