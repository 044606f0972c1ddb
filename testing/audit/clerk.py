"""A client that takes numbers from one counter, and looks at the servers' time."""

from datetime import datetime, timezone
from typing import Any

import ldap
from ldap.controls.libldap import AssertionControl
from ldap.controls.readentry import PostReadControl

import population as people
from actor import Actor, Urls
from client import Client, Send, single
from host import Host
from population import COUNT
from record import Entry, Op

COUNTER = people.person(people.COUNTER)


def _number(_: str, entry: Entry) -> dict[str, Any]:
    return {"number": int(entry[COUNT][0])}


def _take(client: Client, how: str, changes: list[Any], controls: list[Any]) -> Op:
    controls = [*controls, PostReadControl(True, [COUNT])]
    send: Send = lambda link, _: link.modify_ext(COUNTER, changes, controls)
    return client.start("take", people.COUNTER, how, COUNTER, send, single(_number))()


def increment(client: Client) -> Op:
    return _take(client, "increment", [(ldap.MOD_INCREMENT, COUNT, b"1")], [])


class Clerk(Actor):
    def __init__(self, client: Client, urls: Urls, seed: int, host: Host) -> None:
        super().__init__(client, urls, f"{client.name} {seed}", 0.04)
        self._host = host

    def step(self) -> None:
        if not self._host.mixed and self.settle_on_a_server(0.2):
            steps = [self._increment, self._swap, self._sign_in, self._date]
            self.last = self.random.choice(steps)()

    def _increment(self) -> Op:
        return increment(self.client)

    def _swap(self) -> Op:
        """Reads the counter, and moves it on if it still has that value."""
        send: Send = lambda link, _: link.search_ext(COUNTER, ldap.SCOPE_BASE)
        key = people.COUNTER
        read = self.client.start("count", key, "", COUNTER, send, single(_number))()
        if not read.ok:
            return read
        old, new = (b"%d" % (read.seen["number"] + step) for step in (0, 1))
        if self.random.random() < 0.5:
            changes = [(ldap.MOD_DELETE, COUNT, old), (ldap.MOD_ADD, COUNT, new)]
            return _take(self.client, "delete-and-add", changes, [])
        still = AssertionControl(True, f"({COUNT}={old.decode()})")
        return _take(
            self.client, "assertion", [(ldap.MOD_REPLACE, COUNT, new)], [still]
        )

    def _sign_in(self) -> Op:
        uid = self.random.choice(list(people.ENDS))
        return self.client.bind("term", uid, people.person(uid), uid)

    def _date(self) -> Op:
        """Changes an entry, and records the date that it got on the record's clock."""

        def digest(_: str, entry: Entry) -> dict[str, Any]:
            date = datetime.strptime(entry["modifyTimestamp"][0][:14], "%Y%m%d%H%M%S")
            seconds = date.replace(tzinfo=timezone.utc).timestamp()
            return {"at": seconds - self._host.recorder.began}

        dn, after = people.person("dated"), PostReadControl(True, ["modifyTimestamp"])
        changes = [
            (ldap.MOD_REPLACE, "sn", f"{self.client.name}n{self.steps}".encode())
        ]
        send: Send = lambda link, _: link.modify_ext(dn, changes, [after])
        return self.client.start("dated", "dated", "", dn, send, single(digest))()
