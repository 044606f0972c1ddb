"""Commands that act as a person, at a server whose disk still lets that person in."""

import population as people
from client import Client, Send
from harness.lab import ADMIN_PORT_OFFSET
from moves import Moves
from record import Entry

PASSWORD = "an operator's password"


class Operators(Moves):
    def disabled_operator(self) -> None:
        """The server is reverted to before the disable: alone at first, and then not."""
        if self.host.mixed:
            return
        host, server = self.host, self.pick()
        dn = self._hire()
        self.settler.barrier()
        self.settler.wait_for(
            server, "let an operator in", lambda: self._lets_in(server, dn)
        )
        snapshot = self.snapshot(server)
        disable = lambda: not host.operate("user", "disable", dn).returncode
        self.settler.wait_for(server, "disable an operator", disable)
        self.settler.barrier()
        refusal = "no to a disabled operator"
        host.lab("kill", server)
        with self.cut(server):
            self.revert(server, snapshot)
            listens = lambda: host.page(server, "live") is not None
            self.settler.wait_for(server, "open its admin port", listens)
            host.told(server, refusal, not self._lets_in(server, dn))
        host.told(server, refusal, not self._lets_in(server, dn))
        self.settler.barrier()
        host.told(server, refusal, not self._lets_in(server, dn))

    def _hire(self) -> str:
        name = f"operator{next(self._serial)}"
        dn = people.person(name)
        account = people.plain(name) | {"userPassword": [people.hashed(PASSWORD)]}
        self._ensure(dn, account)
        rule = {"objectClass": ["ratchetAccessRule"], "ratchetRole": ["operator"]}
        self._ensure(f"cn={name},cn=config", rule | {"member": [dn]})
        return dn

    def _ensure(self, dn: str, entry: Entry) -> None:
        send: Send = lambda l, _: l.add_ext(dn, list(people.encoded(entry).items()))

        def add(client: Client) -> bool:
            return client.start("hire", "", "", dn, send)().code in (0, 68)

        self.settler.until(self.founders[0], f"add {dn}", add)

    def _lets_in(self, server: str, dn: str) -> bool:
        host = self.host
        file = host.root.parent / "operator-password"
        file.write_text(PASSWORD)
        done = host.command(
            "status",
            f"--url=https://127.0.0.1:{host.port(server) + ADMIN_PORT_OFFSET}",
            f"--cluster-ca={host.root / 'credentials' / 'ca.crt'}",
            f"--as={dn}",
            f"--password-file={file}",
        )
        return done.returncode == 0
