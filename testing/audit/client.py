"""One LDAP client that records all that it sends and gets, and never retries."""

import hashlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import ldap
from ldap.controls import LDAPControl, SimplePagedResultsControl
from ldap.controls.readentry import PostReadControl, PreReadControl
from ldap.ldapobject import SimpleLDAPObject

import population as people
from harness.connection import Connection, Reply
from record import Entry, Op, Recorder
from roster import Terms, as_filter, row

SESSION = "2.25.258854369757153658730409660556979111903.1"
IDS = ["entryUUID", "objectSid", "uidNumber", "gidNumber"]
RESPONSE_CONTROLS = {
    SESSION: LDAPControl,
    PreReadControl.controlType: PreReadControl,
    PostReadControl.controlType: PostReadControl,
}

Send = Callable[[SimpleLDAPObject, list[Any]], int]
Digest = Callable[[dict[str, Entry]], dict[str, Any]]
# A key, a verb, what to record of the change, and how to send it.
Request = tuple[str, str, dict[str, Any], Callable[[SimpleLDAPObject], int]]
PAGE = 400


def text(attributes: dict[str, list[bytes]]) -> Entry:
    return {
        name: sorted(
            hashlib.sha1(v).hexdigest() if name == "jpegPhoto" else v.decode()
            for v in values
        )
        for name, values in attributes.items()
    }


def members(key: str, entry: Entry) -> list[str]:
    values = entry.get(people.member_attribute(key), [])
    return [value.split(",")[0].removeprefix("uid=") for value in values]


def identity(dn: str, entry: Entry) -> dict[str, Any]:
    """An entry's name, without a conflict's mark, and its IDs."""
    name = dn.split(",")[0].split("=", 1)[1].split(" CNF:")[0]
    ids = {a: entry[a][0] for a in IDS if a in entry}
    if "uidNumber" in ids:
        ids.pop("gidNumber", None)  # An account's only refers to a group.
    return {"dn": dn, "name": name, "ids": ids}


def desk(entry: Entry) -> dict[str, Any]:
    return {a: "|".join(entry.get(a, [])) for a in ("description", "title")}


def single(digest: Callable[[str, Entry], dict[str, Any]]) -> Digest:
    def apply(found: dict[str, Entry]) -> dict[str, Any]:
        if not found:
            return {}
        return digest(*next(iter(found.items()))) | {"count": len(found)}

    return apply


class Client:
    def __init__(
        self, name: str, control: bool, recorder: Recorder, password: str, wait: float
    ) -> None:
        self.name, self.control, self.server = name, control, ""
        self._recorder, self._password, self._wait = recorder, password, wait
        self._connection: Connection | None = None
        self.token: bytes | None = None
        self._connections = 0
        self._invocation = ""
        self._admin = False

    @property
    def connected(self) -> bool:
        return self._connection is not None and self._connection.open

    def connect(self, server: str, url: str) -> bool:
        """Opens a connection, and reads which identity answers on it."""
        self.close()
        self._connection = Connection(url, self._wait)
        self._connections += 1
        self.server, self._invocation, self._admin = server, "", False

        def digest(found: dict[str, Entry]) -> dict[str, Any]:
            self._invocation = found[""]["invocationId"][0]
            return {}

        def send(link: SimpleLDAPObject, _: list[Any]) -> int:
            return link.search_ext("", ldap.SCOPE_BASE, attrlist=["invocationId"])

        if not self._call("connect", "", "", "", send, digest, control=False).ok:
            self.close()
        return self.connected

    def close(self) -> None:
        if self._connection:
            self._connection.close()

    def ready(self) -> bool:
        """Binds as the administrator if need be; false if the connection is unusable."""
        if self.connected and not self._admin:

            def send(link: SimpleLDAPObject, _: list[Any]) -> int:
                return link.simple_bind(people.ADMIN, self._password)

            op = self._call("admin", "", "", people.ADMIN, send, control=False)
            self._admin = op.ok
        return self.connected and self._admin

    def bind(self, kind: str, key: str, dn: str, password: str) -> Op:
        self._admin = False
        return self._call(
            kind, key, password, dn, lambda l, c: l.simple_bind(dn, password, c)
        )

    def set(self, key: str, value: str) -> Op:
        names = ["description", "title"]
        changes = [(ldap.MOD_REPLACE, name, value.encode()) for name in names]
        dn, before = people.person(key), PreReadControl(True, names)
        send: Send = lambda l, c: l.modify_ext(dn, changes, c + [before])
        return self._call("set", key, value, dn, send, single(lambda _, e: desk(e)))

    def get(self, key: str) -> Op:
        dn = people.person(key)
        send: Send = lambda l, c: l.search_ext(dn, ldap.SCOPE_BASE, serverctrls=c)
        return self._call("get", key, "", dn, send, single(lambda _, e: desk(e)))

    def password(self, key: str, value: str, extended: bool) -> Op:
        dn = people.person(key)
        change = [(ldap.MOD_REPLACE, "userPassword", people.hashed(value).encode())]

        def send(link: SimpleLDAPObject, controls: list[Any]) -> int:
            if extended:
                return link.passwd(dn, None, value, controls)
            return link.modify_ext(dn, change, controls)

        return self._call("password", key, value, dn, send)

    def edit(self, kind: str, key: str, uid: str) -> Op:
        return self.start_edit(kind, key, uid)()

    def start_edit(self, kind: str, key: str, uid: str) -> Callable[..., Op]:
        dn, attribute = people.group(key), people.member_attribute(key)
        value = people.person(uid) if attribute == "member" else uid
        how = ldap.MOD_ADD if kind == "join" else ldap.MOD_DELETE
        change = [(how, attribute, value.encode())]
        return self.start(kind, key, uid, dn, lambda l, c: l.modify_ext(dn, change, c))

    def members(self, key: str) -> Op:
        return self.start_members(key)()

    def start_members(self, key: str) -> Callable[..., Op]:
        dn = people.group(key)
        send: Send = lambda l, c: l.search_ext(dn, ldap.SCOPE_BASE, serverctrls=c)
        digest = single(lambda _, entry: {"members": members(key, entry)})
        return self.start("members", key, "", dn, send, digest)

    def add(self, key: str, name: str, dn: str, entry: Entry, kind: str = "add") -> Op:
        values, after = list(people.encoded(entry).items()), PostReadControl(True, IDS)
        send: Send = lambda l, c: l.add_ext(dn, values, c + [after])
        return self._call(kind, key, name, dn, send, single(identity))

    def rename(self, key: str, dn: str, name: str) -> Op:
        before = PreReadControl(True, IDS)
        send: Send = lambda l, c: l.rename(dn, f"uid={name}", None, 1, c + [before])
        return self._call("rename", key, name, dn, send, single(identity))

    def delete(self, key: str, dn: str) -> Op:
        return self._call("delete", key, "", dn, lambda l, c: l.delete_ext(dn, c))

    def find(self, key: str) -> Op:
        query = (people.BASE, ldap.SCOPE_SUBTREE, f"(employeeNumber={key})", IDS)
        send: Send = lambda l, c: l.search_ext(*query, serverctrls=c)
        return self._call("find", key, "", people.BASE, send, single(identity))

    def peek(self, key: str) -> Op:
        """Records only which attributes are shown."""
        dn = people.person(key)
        send: Send = lambda l, c: l.search_ext(dn, ldap.SCOPE_BASE, serverctrls=c)
        digest = single(lambda _, entry: {"shown": sorted(entry)})
        kind = "admin-peek" if self._admin else "peek"
        return self._call(kind, key, "", dn, send, digest)

    def roll_call(self) -> Op:
        """Lists the rooms, which never change, and records those that are wrong."""

        def digest(found: dict[str, Entry]) -> dict[str, Any]:
            due = people.rooms()
            wrong = [dn for dn in due | found if due.get(dn) != found.get(dn)]
            return {"wrong": wrong[:5]}

        query = (people.PEOPLE, ldap.SCOPE_ONELEVEL, "(cn=room*)", ["roomNumber"])
        return self._call(
            "roll-call", "", "", "", lambda l, _: l.search_ext(*query), digest
        )

    def usn(self) -> int | None:
        name = "highestCommittedUSN"
        send: Send = lambda l, _: l.search_ext("", ldap.SCOPE_BASE, attrlist=[name])
        digest = single(lambda _, entry: {"usn": int(entry[name][0])})
        return self._call("usn", "", "", "", send, digest).seen.get("usn")

    def ballast(self, photo: bytes) -> Op:
        dn, change = people.person("ballast"), [(ldap.MOD_REPLACE, "jpegPhoto", photo)]
        return self._call("ballast", "", "", dn, lambda l, c: l.modify_ext(dn, change))

    def dump(self) -> dict[str, Entry] | None:
        entries: dict[str, Entry] = {}

        def digest(found: dict[str, Entry]) -> dict[str, Any]:
            entries.update(found)
            return {"count": len(found)}

        query = (people.BASE, ldap.SCOPE_SUBTREE, "(objectClass=*)", ["*", "+"])
        op = self._call("dump", "", "", "", lambda l, _: l.search_ext(*query), digest)
        return entries if op.ok else None

    def search(self, base: str, terms: Terms, attributes: list[str]) -> Op:
        op = self._begin("search", "", "", base)
        query = (base, ldap.SCOPE_SUBTREE, as_filter(terms), attributes or ["1.1"])
        with self._recorded(op) as link:
            found = link.search_ext_s(*query, timeout=self._wait)
            rows = sorted(row(dn, text(entry), attributes) for dn, entry in found)
            op.seen = {"query": [base, terms, attributes], "rows": rows}
        return op

    def changed(self, base: str, attribute: str, share: float) -> Op:
        """Lists an attribute, then asks for what is at or above that quantile of it."""
        op = self._begin("changed", "", attribute, base)
        with self._recorded(op) as link:

            def ask(query: str) -> dict[str, int]:
                query = f"(&(cn=*){query})"
                found = link.search_ext_s(
                    base, ldap.SCOPE_SUBTREE, query, [attribute], timeout=self._wait
                )
                return {
                    dn: int(e[attribute][0].rstrip(b"Z").partition(b".")[0])
                    for dn, e in found
                }

            listed = ask("")
            since = sorted(listed.values())[int(len(listed) * share)]
            zone = "Z" if attribute.endswith("Timestamp") else ""
            op.seen = {
                "due": sorted(dn for dn in listed if listed[dn] >= since),
                "rows": sorted(ask(f"({attribute}>={since}{zone})")),
            }
        return op

    def walk(self, base: str, query: str, attribute: str) -> Iterator[bool]:
        """Reads a page at each step, and records all of them as one request."""
        op, keys = self._begin("walk", "", query, base), []
        page = SimplePagedResultsControl(True, PAGE, "")
        with self._recorded(op) as link:
            while True:
                sent = link.search_ext(
                    base, ldap.SCOPE_SUBTREE, query, [attribute], serverctrls=[page]
                )
                _, found, _, controls = link.result3(sent, timeout=self._wait)
                keys += [text(entry)[attribute][0] for _, entry in found]
                page.cookie = controls[0].cookie
                if not page.cookie:
                    break
                yield True
            op.seen = {"keys": keys}

    def pipeline(self, requests: list[Request]) -> list[Op]:
        """Sends all before it reads any answer."""
        answers = [
            self.start("intake", key, verb, "", lambda l, _: send(l), seen=seen)
            for key, verb, seen, send in requests
        ]
        return [answer() for answer in answers]

    def start(
        self,
        kind: str,
        key: str,
        value: str,
        dn: str,
        send: Send,
        digest: Digest = lambda _: {},
        control: bool = True,
        seen: dict[str, Any] | None = None,
    ) -> Callable[..., Op]:
        """Sends a request. The result waits for the answer, and records it with notes."""
        op = self._begin(kind, key, value, dn)
        op.control, op.seen = control and self.control, dict(seen or {})
        session = LDAPControl(SESSION, True, encodedControlValue=self.token)
        controls = [session] if op.control else []
        sent = (
            self._connection.do(lambda l: send(l, controls))
            if self._connection
            else Reply()
        )
        number, op.message = sent.value, sent.message

        def answer(**notes: Any) -> Op:
            if number is None or not self.connected:
                self.close()
                op.end = self._recorder.now()
                self._recorder.write(op)
                return op
            with self._recorded(op) as link:
                _, rows, _, controls, *_ = link.result4(
                    number, timeout=self._wait, resp_ctrl_classes=RESPONSE_CONTROLS
                )
                op.end, rows = self._recorder.now(), rows or []
                op.seen |= digest(self._found(rows, controls)) | notes
                if len(rows) > len({row[0] for row in rows}):
                    op.seen["repeats"] = True
            return op

        return answer

    def _begin(self, kind: str, key: str, value: str, dn: str) -> Op:
        op = Op(kind, key, value, self._recorder.now(), 0.0, None, self.name, dn=dn)
        op.connection, op.server = f"{self.name}/{self._connections}", self.server
        return op

    @contextmanager
    def _recorded(self, op: Op) -> Iterator[SimpleLDAPObject]:
        assert self._connection
        link = self._connection.link
        with self._connection.request() as reply:
            yield link
            reply.message = link.get_option(ldap.OPT_DIAGNOSTIC_MESSAGE) or ""
        op.code, op.message = reply.code, reply.message
        self.token = reply.controls.get(SESSION, self.token)
        op.end, op.invocation = op.end or self._recorder.now(), self._invocation
        self._recorder.write(op)

    def _call(self, *request: Any, **options: Any) -> Op:
        return self.start(*request, **options)()

    def _found(self, rows: list[Any], controls: list[Any]) -> dict[str, Entry]:
        found = {found[0]: text(found[1]) for found in rows}
        for control in controls:
            if control.controlType == SESSION:
                self.token = control.encodedControlValue
            else:
                found[control.dn] = text(control.entry)
        return found
