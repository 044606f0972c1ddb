"""What the scripts share: the verdict, a small lab, and a few entries."""

import os
import shutil
import signal
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

import ldif
from ldap.ldapobject import SimpleLDAPObject

from harness.connection import Connection
from harness.lab import Lab

# A control run leaves the fault out, to show that the script can pass.
FAULT = not os.environ.get("CASE_CONTROL")
PORT = 10_000
BASE = "dc=fernwood,dc=example"
ADMIN, PEOPLE = f"cn=admin,{BASE}", f"ou=people,{BASE}"
PASSWORD = "pw"

T = TypeVar("T")
Entry = tuple[str, dict[str, list[bytes]]]
Call = Callable[[SimpleLDAPObject], Any]


def case(body: Callable[[], tuple[bool, str]]) -> None:
    """Runs a script's body, which returns whether all was right, and what it saw."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.update(LDAPNOINIT="1", RATCHET_JAVA_OPTS="-Xmx512m")
    tempfile.tempdir = os.environ["TMPDIR"] = tempfile.mkdtemp(prefix="known-issue-")
    try:
        right, seen = body()
        print("ok" if right else "FAIL", seen)
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        sys.exit("STOPPED before its fault")
    finally:
        shutil.rmtree(tempfile.tempdir)


def temp() -> Path:
    return Path(tempfile.mkdtemp())


def until(condition: Callable[[], T], seconds: float = 60) -> T:
    """Polls until the condition holds or the time is up, and returns its last value."""
    end = time.monotonic() + seconds
    while not (value := condition()) and time.monotonic() < end:
        time.sleep(0.1)
    return value


def require(condition: Callable[[], object], what: str) -> None:
    if not until(condition):
        raise TimeoutError(f"gave up waiting for {what}")


def entry(dn: str, **attributes: str | list[str]) -> Entry:
    return dn, {
        name: [value.encode() for value in ([v] if isinstance(v, str) else v)]
        for name, v in attributes.items()
    }


def user(uid: str) -> str:
    return f"uid={uid},{PEOPLE}"


def person(uid: str, dn: str = "") -> Entry:
    names = dict.fromkeys(("uid", "cn", "sn"), uid)
    return entry(
        dn or user(uid), objectClass="inetOrgPerson", userPassword=PASSWORD, **names
    )


def add(new: Entry) -> Call:
    return lambda link: link.add_s(new[0], list(new[1].items()))


def read(dn: str) -> Call:
    return lambda link: link.read_s(dn)


def result(url: str, dn: str, password: str, *calls: Call) -> int | None:
    """Signs in on a new connection and makes the calls. None means no answer."""
    connection = Connection(url, 10)
    code = connection.do(lambda link: link.simple_bind_s(dn, password)).code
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


@contextmanager
def small_lab(
    servers: int, entries: Iterable[Entry] = (), file: Path | None = None
) -> Iterator[SmallLab]:
    """A healthy lab of one site, with these entries or those of the file."""
    lab = SmallLab(temp() / "lab")
    if not file:
        with open(file := temp() / "in.ldif", "w") as out:
            top = entry(BASE, objectClass="domain", dc="fernwood")
            unit = entry(PEOPLE, objectClass="organizationalUnit", ou="people")
            for dn, attributes in top, unit, *entries:
                ldif.LDIFWriter(out).unparse(dn, attributes)
    options = f"--servers={servers}", f"--base-port={PORT}", "--set=cache-size=128M"
    try:
        lab.lab("up", f"--ldif={file}", *options)
        lab.await_health()
        yield lab
    finally:
        lab.command("lab", "kill", str(lab.root), *lab.urls)
