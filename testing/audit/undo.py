"""Undeletes, with reverts to before the delete and to before the undelete."""

import population as people
from client import Client
from moves import Moves
from record import TIME_LIMIT, Op


class Undo(Moves):
    def undelete(self) -> None:
        """Of two accounts that come back, one is deleted again and must stay so."""
        server = self.pick()
        kept, dropped = self._account(), self._account()
        snapshots = [self._settled(server)]
        for key in (kept, dropped):
            self._delete(key)
        snapshots.append(self._settled(server))
        for key in (kept, dropped):
            self._undelete(key)
        snapshots.append(self._settled(server))
        self._delete(dropped)
        for name in self.random.sample(snapshots, len(snapshots)):
            if self.random.random() < 0.4:
                self.outrun()
            self.revert(server, name)
            self.settler.barrier()
            for each in self.host.urls:
                for key in (kept, dropped):
                    self.settler.until(
                        each, "find an account", lambda c: c.find(key).ok
                    )

    def _settled(self, server: str) -> str:
        self.settler.barrier()
        return self.snapshot(server)

    def _account(self) -> str:
        keys: list[str] = []

        def add(client: Client) -> bool:
            keys.append(key := f"undone{next(self._serial)}")
            return client.add(key, key, people.person(key), people.account(key, key)).ok

        self.settler.until(self.pick(), "add an account", add)
        return keys[-1]

    def _delete(self, key: str) -> None:
        gone = lambda client: client.delete(key, people.person(key)).code in (0, 32)
        self.settler.until(self.pick(), "delete an account", gone)

    def _undelete(self, key: str) -> None:
        server, recorder, dn = self.pick(), self.host.recorder, people.person(key)

        def back(client: Client) -> bool:
            start, lab = recorder.now(), str(self.host.root)
            done = self.host.command("undelete", dn, "--lab", lab, "--server", server)
            code = TIME_LIMIT if done.returncode else 0
            op = Op("undelete", key, "", start, recorder.now(), code, "operator")
            op.server, op.message = server, done.stderr
            recorder.write(op)
            return op.ok or bool(client.find(key).seen)

        self.settler.until(server, "undelete an account", back)
