"""The seeded choices and small steps that faults are made of."""

import itertools
import random
import shutil
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from client import Client
from copies import wait_a_second
from host import Host
from intake import Intake
from load import Load
from settle import Settler
from tide import Tide

# The time that servers get to notice the file that cuts their links.
CUT_DELAY = 1.5
FETCHED_FILES = "fetched-layers/*"
KEEP_TOKEN_OR_NOT: list[list[str]] = [[], ["--keep-token"]]


class Moves:
    def __init__(
        self, host: Host, settler: Settler, load: Load, tide: Tide, seed: int
    ) -> None:
        self.host, self.settler, self.load, self.tide = host, settler, load, tide
        self.random = random.Random(f"faults {seed}")
        self.founders = sorted(host.urls)
        self.intake = Intake(settler, seed)
        self._serial = itertools.count()

    def pick(self, *but: str) -> str:
        return self.random.choice([s for s in sorted(self.host.urls) if s not in but])

    def some(self, *but: str) -> list[str]:
        rest = [s for s in sorted(self.host.urls) if s not in but]
        return self.random.sample(rest, self.random.randint(1, len(rest)))

    def wait(self, low: float = 0.5, high: float = 1.5) -> None:
        time.sleep(self.random.uniform(low, high))

    def snapshot(self, server: str) -> str:
        name = f"snap{next(self._serial)}"
        self.host.lab("snapshot", server, name)
        return name

    def revert(self, server: str, name: str, *options: str) -> None:
        with self.host.event("lost", server, " ".join(["revert", name, *options])):
            self.host.lab("revert", server, name, *options)

    @contextmanager
    def stopped_and_lost(self, server: str, detail: str) -> Iterator[None]:
        with self.host.event("lost", server, detail):
            self.host.lab("kill", server)
            yield
            if self.random.random() < 0.5:
                self.host.new_token(server)
        self.host.lab("start", server)

    @contextmanager
    def cut(self, *side: str) -> Iterator[None]:
        self.host.lab("partition", ",".join(side))
        time.sleep(CUT_DELAY)
        yield
        self.host.lab("heal")

    @contextmanager
    def during(self, kind: str, why: str, *servers: str) -> Iterator[None]:
        with ExitStack() as events:
            for server in servers:
                events.enter_context(self.host.event(kind, server, why))
            yield

    def await_advice(self, server: str, command: str) -> None:
        def advised() -> bool:
            status = self.host.operate("status", "--check")
            return status.returncode != 0 and command in status.stdout + status.stderr

        self.settler.wait_for(server, f"have the status name '{command}'", advised)

    def site_and_rest(self) -> tuple[list[str], list[str]]:
        site = self.host.mates(self.pick())
        return site, [s for s in sorted(self.host.urls) if s not in site]

    def save_on(self, server: str, what: str = "save a write") -> None:
        self.settler.until(server, what, lambda client: self.settler.mark(client).ok)

    @contextmanager
    def trouble(self, *but: str) -> Iterator[None]:
        """Two times in three, another server is down or frozen meanwhile."""
        other = self.pick(*but)
        verbs = self.random.choice([None, ("kill", "start"), ("pause", "resume")])
        if verbs:
            self.host.lab(verbs[0], other)
        yield
        if verbs:
            self.wait()
            self.host.lab(verbs[1], other)

    def ballast(self, *but: str) -> None:
        """Fills journal segments, so that a short retention trims them."""
        photos = [self.random.randbytes(1 << 20) for _ in range(20)]

        def save(client: Client) -> bool:
            while photos and client.ballast(photos[-1]).ok:
                photos.pop()
            return not photos

        self.settler.until(self.pick(*but), "save photos", save)

    def outrun(self, *absent: str) -> None:
        """Until the others have trimmed what these lack, if the retention is short."""
        self.ballast(*absent)
        self.wait(5, 6)

    def copy(
        self, server: str, how: str, midway: Callable[[], None] = wait_a_second
    ) -> None:
        client = self.settler.client(control=True)
        done = lambda client: self.load.copier.copy(client, how, midway)
        self.settler.until(server, "show the crowd", done, client=client)

    def usn(self, server: str) -> int:
        found = 0

        def read(client: Client) -> bool:
            nonlocal found
            found = client.usn() or 0
            return found > 0

        self.settler.until(server, "serve", read)
        return found

    def await_fetch(self, server: str, told: int) -> None:
        """Until it fetches a layer, or its log after `told` says it serves."""
        start = self.host.recorder.now()
        while self.host.recorder.now() < start + 20:
            if self.fetches_layers(server, start):
                return self.host.note("hit", server, start, "fetch")
            if "serving, after" in self.host.log(server)[told:]:
                return
            time.sleep(0.002)

    def fetches_layers(self, server: str, since: float) -> bool:
        for file in self.host.files(server, FETCHED_FILES):
            with suppress(FileNotFoundError):
                if file.stat().st_mtime > self.host.recorder.began + since:
                    return True
        return False

    def forget_snapshots(self) -> None:
        for snapshot in self.host.root.glob("*/snapshots/snap*"):
            shutil.rmtree(snapshot)

    def warm_up(self) -> None:
        """Turns lockout off, since clients try old passwords, and takes snapshots."""
        policy = {
            "objectClass": ["ratchetPolicy"],
            "cn": ["password-policy"],
            "pwdMaxFailure": ["0"],
        }
        dn = "cn=password-policy,cn=config"
        self.settler.until(
            self.founders[0],
            "take the password policy",
            lambda c: c.add("", "", dn, policy, "policy").code in (0, 68),
        )
        self.intake.work(self.founders[0], 8)
        self.settler.barrier()
        for server in self.founders:
            self.host.lab("snapshot", server, "first")
