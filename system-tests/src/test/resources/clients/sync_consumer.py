"""One visit of python-ldap's consumer. Prints how many entries came, and then the copy's names."""

import json
import pathlib
import sys
from collections.abc import Iterable
from typing import Any

import ldap
import ldap.ldapobject
import ldap.syncrepl


class Consumer(ldap.ldapobject.SimpleLDAPObject, ldap.syncrepl.SyncreplConsumer):
    def __init__(self, url: str, state: dict[str, Any]) -> None:
        super().__init__(url)
        self.state = state
        self.present: set[str] = set()
        self.received = 0

    def syncrepl_get_cookie(self) -> str | None:
        return self.state["cookie"]

    def syncrepl_set_cookie(self, cookie: str) -> None:
        self.state["cookie"] = cookie

    def syncrepl_entry(self, dn: str, attributes: object, uuid: str) -> None:
        self.state["names"][uuid] = dn
        self.received += 1

    def syncrepl_delete(self, uuids: Iterable[str]) -> None:
        for uuid in uuids:
            self.state["names"].pop(uuid, None)

    def syncrepl_present(
        self, uuids: Iterable[str] | None, refreshDeletes: bool = False
    ) -> None:
        if uuids is not None:
            self.present.update(uuids)
        elif not refreshDeletes:
            self.syncrepl_delete(set(self.state["names"]) - self.present)


url, bind_dn, password, base, file = sys.argv[1:]
path = pathlib.Path(file)
kept = json.loads(path.read_text()) if path.exists() else {"cookie": None, "names": {}}
consumer = Consumer(url, kept)
consumer.simple_bind_s(bind_dn, password)
search = consumer.syncrepl_search(base, ldap.SCOPE_SUBTREE, mode="refreshOnly")
while consumer.syncrepl_poll(msgid=search, all=1):
    pass
path.write_text(json.dumps(kept))
print(consumer.received, *sorted(kept["names"].values()), sep="\n")
