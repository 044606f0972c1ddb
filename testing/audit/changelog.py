"""The change log, whose numbers must outlast reverts, cuts and crashes."""

import hashlib
from typing import Any

import ldap

from client import Client, Send
from moves import Moves
from record import Entry

LAST = "lastChangeNumber"
STRETCH = 200


class ChangeLog(Moves):
    def change_log(self) -> None:
        """Numbers are read just before each fault, and again on every server after it."""
        if self.host.mixed:
            return
        host, server = self.host, self.pick()
        stretches = [self._read_latest(server)]
        snapshot = self.snapshot(server)
        stretches.append(self._read_latest(server))
        self.revert(server, snapshot)
        self.settler.barrier()
        site, others = self.site_and_rest()
        stretches.append(self._read_latest(site[0]))
        if others:
            with self.cut(*site):
                self.wait(6, 8)
            self.settler.barrier()
        stretches.append(self._read_latest(self.pick()))
        host.lab("kill", *host.urls)
        host.lab("start", *host.urls)
        self.settler.barrier()
        for each in sorted(host.urls):
            for numbers in stretches:
                self._read(each, numbers)

    def _read_latest(self, server: str) -> range:
        """Some numbers that are given out from now on."""
        start = self._last_number(server)
        self.save_on(server)
        numbered = lambda: self._last_number(server) > start
        self.settler.wait_for(server, "number a change", numbered)
        last = self._last_number(server)
        numbers = range(max(start, last - STRETCH) + 1, last + 1)
        self._read(server, numbers)
        return numbers

    def _last_number(self, server: str) -> int:
        last: list[int] = []

        def digest(found: dict[str, Entry]) -> dict[str, Any]:
            last.extend(map(int, found[""].get(LAST, [])))
            return {}

        send: Send = lambda l, _: l.search_ext("", ldap.SCOPE_BASE, attrlist=[LAST])

        def ask(client: Client) -> bool:
            return client.start("last-change", "", "", "", send, digest)().ok

        self.settler.until(server, f"give {LAST}", lambda c: ask(c) and bool(last))
        return last[0]

    def _read(self, server: str, numbers: range) -> None:
        query = f"(&(changeNumber>={numbers[0]})(changeNumber<={numbers[-1]}))"
        send: Send = lambda l, _: l.search_ext(
            "cn=changelog", ldap.SCOPE_ONELEVEL, query
        )

        def digest(found: dict[str, Entry]) -> dict[str, Any]:
            sums = {
                entry["changeNumber"][0]: hashlib.sha1(
                    repr(sorted(entry.items())).encode()
                ).hexdigest()
                for entry in found.values()
            }
            return {"due": [str(number) for number in numbers], "sums": sums}

        def read(client: Client) -> bool:
            return client.start("change-log", "", query, "", send, digest)().ok

        self.settler.until(server, "go on from a change's number", read)
