"""Waits for the cluster, using only what clients and operators can see."""

import hashlib
import itertools
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import population as people
from client import IDS, Client
from host import Host
from record import Entry, Op, Replica


def replicated(entry: Entry) -> Entry:
    """Leaves out what is each server's own, which for a group includes its time."""
    is_group = any("group" in name.lower() for name in entry.get("objectClass", []))
    own = {"uSNChanged", "modifyTimestamp"} if is_group else {"uSNChanged"}
    return {name: values for name, values in entry.items() if name not in own}


class Overdue(Exception):
    """The cluster took longer than it promises. The record says at what."""


def _condensed(item: tuple[str, Entry]) -> tuple[str, Entry]:
    """The crowd is large, and other checks read it: its IDs and a digest will do."""
    dn, entry = item
    if not dn.endswith(people.ward(people.CROWD)):
        return item
    digest = hashlib.sha1(repr(sorted(entry.items())).encode()).hexdigest()
    return dn, {name: entry[name] for name in IDS if name in entry} | {"#": [digest]}


class Settler:
    def __init__(self, host: Host, password: str, bound: float) -> None:
        self._host, self._password, self.bound = host, password, bound
        self.recorder = host.recorder
        self._serial = itertools.count()

    def client(
        self, name: str = "host", wait: float = 20, control: bool = False
    ) -> Client:
        name += str(next(self._serial))
        return Client(name, control, self.recorder, self._password, wait)

    def url(self, server: str) -> str:
        return self._host.urls[server]

    def connected(self, server: str, name: str = "host", wait: float = 20) -> Client:
        self.serving(server)
        client = self.client(name, wait)
        client.connect(server, self.url(server))
        client.ready()
        return client

    def until(
        self,
        server: str,
        what: str,
        done: Callable[[Client], bool],
        since: float | None = None,
        client: Client | None = None,
    ) -> None:
        """Tries on one server until `done`, for at most the bound from `since`."""
        now = self.recorder.now
        since = now() if since is None else since
        client = client or self.client()
        try:
            while now() < since + self.bound:
                if not client.connected:
                    client.connect(server, self._host.urls[server])
                if client.ready() and done(client):
                    return
                time.sleep(0.1)
        finally:
            client.close()
        self.overdue(server, since, what)

    def wait_for(self, server: str, what: str, done: Callable[[], bool]) -> None:
        since = self.recorder.now()
        while not done():
            if self.recorder.now() > since + self.bound:
                self.overdue(server, since, what)
            time.sleep(0.1)

    def mark(self, client: Client) -> Op:
        return client.edit("join", people.MARKERS, f"m{next(self._serial)}")

    def overdue(self, server: str, since: float, what: str) -> None:
        self._host.note("overdue", server, since, what)
        raise Overdue(f"{server} did not {what} within {self.bound:.0f} s")

    def serving(self, server: str) -> None:
        self.until(server, "serve", lambda _: True)

    def safe_to_revert(self, *servers: str) -> None:
        start, lab = self.recorder.now(), str(self._host.root)
        words = [
            "--lab",
            lab,
            "--safe-to-revert",
            *servers,
            "--wait",
            f"{self.bound:.0f}",
        ]
        done = self._host.command("status", *words)
        if done.returncode:
            self._host.note("overdue", servers[0], start, "become safe to revert")
            raise Overdue(done.stdout + done.stderr)

    def try_writes(self, server: str, count: int) -> None:
        client = self.client()
        client.connect(server, self._host.urls[server])
        for _ in range(count):
            if client.ready():
                self.mark(client)
        client.close()

    def barrier(self, *but: str) -> None:
        """Saves a marker on each server, then waits until all show all of them.

        Changes arrive in causal order, so a marker brings along all that its server
        had shown. After this, a further loss does not overlap an earlier one,
        unless servers were left out.
        """
        start = self.recorder.now()
        servers = [server for server in self._host.urls if server not in but]
        markers: set[str] = set()

        def mark(client: Client) -> bool:
            op = self.mark(client)
            if op.ok:
                markers.add(op.value)
            return op.ok

        def shows(client: Client) -> bool:
            return markers <= set(
                client.members(people.MARKERS).seen.get("members", [])
            )

        for what, done in (("save a write", mark), ("show the others' writes", shows)):
            with ThreadPoolExecutor(len(self._host.urls)) as pool:
                wait = lambda server: self.until(server, what, done, start)
                list(pool.map(wait, servers))
        if not but:
            self._host.note("barrier", "", start)

    def final_replicas(self) -> None:
        """With no writes at all, reads every server until they agree twice running."""
        recorder = self.recorder
        start, agreed = recorder.now(), None
        while True:
            began = recorder.now()
            dumps = {server: self.dump(server) for server in self._host.urls}
            first = next(iter(dumps.values()))
            same = all(dump == first for dump in dumps.values())
            if same and first == agreed:
                break
            if began > start + self.bound and (agreed is None or not same):
                self._host.note("overdue", "", start, "hold identical entries")
                break
            agreed = first if same else None
        for server, entries in dumps.items():
            recorder.write(Replica(server, dict(map(_condensed, entries.items()))))

    def dump(self, server: str) -> dict[str, Entry]:
        found: dict[str, Entry] = {}

        def read(client: Client) -> bool:
            found.update(client.dump() or {})
            return bool(found)

        self.until(server, "list its entries", read)
        return {dn: replicated(entry) for dn, entry in found.items()}

    def final_passwords(self, passwords: dict[str, list[str]]) -> None:
        """Finds each account's password on each server by trying the newest first."""
        for server in self._host.urls:

            def find(client: Client) -> bool:
                for key in (f"login{n}" for n in range(people.LOGINS)):
                    for password in reversed(passwords[key]):
                        op = client.bind("bind", key, people.person(key), password)
                        if op.code in (None, 51):
                            return False
                        if op.ok:
                            break
                return True

            self.until(server, "answer binds", find, client=self.client("final"))

    def resume(self, client: Client) -> None:
        """A session's token must still be good on every server."""
        for server in self._host.urls:
            client.close()
            what = f"accept the session of {client.name}"
            self.until(server, what, lambda c: c.get("desk0").ok, client=client)
