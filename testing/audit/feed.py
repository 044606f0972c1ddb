"""A consumer of the change feed, which takes its cookie from server to server."""

from typing import Any

import ldap
from ldap.ldapobject import SimpleLDAPObject
from ldap.syncrepl import SyncreplConsumer

import population as people
from actor import Actor, Urls
from client import Client, text
from host import Host
from record import Entry, Op
from roster import row

KEYS = ("c0n*", "c1n*", "old*", "ward*", "undone*")
QUERY = f"(|(uid=desk*){''.join(f'(employeeNumber={key})' for key in KEYS)})"
ATTRIBUTES = ["uid", "description", "title"]
WAIT = 30

Copy = dict[str, str]  # Rows by entryUUID.


class Refresh(SimpleLDAPObject, SyncreplConsumer):
    """One refreshOnly search, which works on a copy of its own."""

    def __init__(self, url: str, copy: Copy, cookie: str | None) -> None:
        super().__init__(url)
        self.copy, self.cookie = dict(copy), cookie
        self.sent: set[str] = set()
        self._present: set[str] = set()

    def run(self, password: str) -> None:
        self.timeout = WAIT
        try:
            self.simple_bind_s(people.ADMIN, password)
            scope = (people.BASE, ldap.SCOPE_SUBTREE)
            number = self.syncrepl_search(*scope, filterstr=QUERY, attrlist=ATTRIBUTES)
            self.syncrepl_poll(number, timeout=WAIT, all=1)
        finally:
            self.unbind_ext()

    def syncrepl_get_cookie(self) -> str | None:
        return self.cookie

    def syncrepl_set_cookie(self, cookie: str) -> None:
        self.cookie = cookie

    def syncrepl_entry(self, dn: str, attrs: dict[str, list[bytes]], uuid: str) -> None:
        self.copy[uuid] = row(dn, text(attrs), ATTRIBUTES)
        self.sent.add(uuid)

    def syncrepl_delete(self, uuids: list[str]) -> None:
        for uuid in uuids:
            self.copy.pop(uuid, None)

    def syncrepl_present(
        self, uuids: list[str] | None, refreshDeletes: bool = False
    ) -> None:
        if uuids is not None:
            self._present.update(uuids)
        elif not refreshDeletes:
            self.syncrepl_delete(list(self.copy.keys() - self._present))


class Follower(Actor):
    """Lists the entries before and after each refresh.

    No value is written twice, so what both listings agree on held throughout, and the
    copy must agree too. An entry in neither may have come and gone between them.
    """

    def __init__(
        self, client: Client, urls: Urls, seed: int, host: Host, password: str
    ) -> None:
        super().__init__(client, urls, f"feed {seed}", 0.7)
        self._host, self._password = host, password
        self._copy: Copy = {}
        self._cookie: str | None = None

    def step(self) -> None:
        if not self.settle_on_a_server(0.2):
            return
        server, recorder = self.client.server, self._host.recorder
        url, start, before = self._urls().get(server), recorder.now(), self._list()
        if not url or before is None:
            return
        refresh = Refresh(url, self._copy, self._cookie)
        try:
            refresh.run(self._password)
        except ldap.LDAPError:
            return
        after = self._list()
        if after is None:
            return
        self._copy, self._cookie = refresh.copy, refresh.cookie
        steady = [
            uuid
            for uuid in before.keys() | (self._copy.keys() - refresh.sent)
            if before.get(uuid) == after.get(uuid)
        ]
        wrong = [
            [uuid, after.get(uuid), self._copy.get(uuid)]
            for uuid in steady
            if after.get(uuid) != self._copy.get(uuid)
        ]
        seen = {"wrong": wrong[:3], "sent": len(refresh.sent), "steady": len(steady)}
        op = Op("refresh", "", "", start, recorder.now(), 0, "feed", seen=seen)
        op.server = server
        recorder.write(op)

    def _list(self) -> Copy | None:
        rows: Copy = {}

        def digest(found: dict[str, Entry]) -> dict[str, Any]:
            for dn, entry in found.items():
                rows[entry["entryUUID"][0]] = row(dn, entry, ATTRIBUTES)
            return {}

        query = (people.BASE, ldap.SCOPE_SUBTREE, QUERY, [*ATTRIBUTES, "entryUUID"])
        send = lambda link, controls: link.search_ext(*query, serverctrls=controls)
        self.last = self.client.start("listing", "", "", "", send, digest)()
        return rows if self.last.ok else None
