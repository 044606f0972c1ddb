"""The loss of half a site, or of a whole one, at one instant."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import population as people
from client import Client
from moves import Moves

# After a longer stall of the other sites, a site may have saved writes alone.
LONGEST_STALL = 4.0

Images = dict[str, Path | None]


class SiteLosses(Moves):
    def site_revert(self) -> None:
        self._lose_site(wipe=False)

    def site_wipe(self) -> None:
        self._lose_site(wipe=True)

    def _lose_site(self, wipe: bool) -> None:
        """The other sites may stall first and lose power with it, so that they keep
        nothing that was only on the wire."""
        site, others = self.site_and_rest()
        if not others or self.host.mixed:
            return self.revert(self.random.choice(self.founders), "first")
        images = {server: None if wipe else self.host.image(server) for server in site}
        stalled = others if self.random.random() < 0.6 else []
        self.settler.barrier()
        self.wait()
        start = self.host.recorder.now()
        if not self._kill_in_stall(site, stalled):
            stalled = []  # This host is too slow to stall for less than a cut.
            self.settler.barrier()
            self.host.kill_at_once(*site)
        self.host.lab("kill", *stalled, *site)
        self._bring_back(images, start)
        self.wait(0, 2)
        self.host.lab("start", *stalled)

    def _kill_in_stall(self, site: list[str], stalled: list[str]) -> bool:
        writer = self.settler.connected(self.random.choice(site), wait=0.15)
        start = self.host.recorder.now()
        with ExitStack() as frozen:
            for server in stalled:
                frozen.enter_context(self.host.paused(server))
            for _ in range(10):
                if writer.connected:
                    self.settler.mark(writer)
            self.wait(0, 2 if stalled else 0)
            for server in site:
                frozen.enter_context(self.host.paused(server))
            if short := self.host.recorder.now() < start + LONGEST_STALL:
                self.host.kill_at_once(*site, *stalled)
        writer.close()
        return short

    def _bring_back(self, images: Images, start: float) -> None:
        for server, image in images.items():
            self.host.swap(server, image)
            self.host.new_token(server)
            self.host.note("lost", server, start, "with its site")
        self.host.note("hit", "", start, "site")
        self.host.lab("start", *images)

    def site_lost_in_cut(self) -> None:
        self._lose_cut_site(heal=False)

    def site_lost_after_heal(self) -> None:
        self._lose_cut_site(heal=True)

    def _lose_cut_site(self, heal: bool) -> None:
        """What it saved alone may go. So its only clients write, and read nothing."""
        site, others = self.site_and_rest()
        if not others or self.host.mixed:
            return self.wait()
        images: Images = {server: self.host.image(server) for server in site}
        with self.load.drained(*site, readers_too=True):
            self.settler.barrier()
            with self.during("forfeit", "", *site), self._writing(site):
                self.host.lab("partition", ",".join(site))
                self.wait(*((7, 8) if heal else (2, 8)))
                if heal:
                    self.host.lab("heal")
                    self.wait(0, 2)
                start = self.host.recorder.now()
                self.host.kill_at_once(*site)
            self.host.lab("kill", *site)
            self._bring_back(images, start)
        with self.during("gated", "reverted with its site", *[] if heal else site):
            self.wait(4, 5)
        self.host.lab("heal")

    @contextmanager
    def _writing(self, servers: list[str]) -> Iterator[None]:
        over = threading.Event()

        def write(client: Client) -> None:
            while client.connected and not over.wait(0.05):
                self.settler.mark(client)
            client.close()

        clients = [self.settler.connected(server) for server in servers]
        with ThreadPoolExecutor(len(clients)) as pool:
            results = pool.map(write, clients)
            try:
                yield
            finally:
                over.set()
            list(results)

    def site_dwindles(self) -> None:
        """All but one of a site stop, in turn or at once, and one comes back reverted.

        The last still holds the other sites' second copies, so none may save alone.
        """
        site, others = self.site_and_rest()
        if len(site) < 2 or not others:
            return self.wait()
        reverted, *frozen = self.random.sample(site, len(site) - 1)
        old = reverted in self.founders and self.random.random() < 0.5
        name = "first" if old else self.snapshot(reverted)
        gap = self.random.choice([0, 4])
        with ExitStack() as stopped:
            self.host.crash(reverted)
            for server in frozen:
                self.wait(0, gap)
                stopped.enter_context(self.host.paused(server))
            self.wait(0, 7)
            self.revert(reverted, name)
            self.wait(9, 10)

    def half_site(self) -> None:
        """Half of a site dies, and leaves most voters. Each survivor is timed."""
        site, _ = self.site_and_rest()
        dead = self.random.sample(site, len(site) // 2)
        left = [server for server in site if server not in dead]
        voters = set(self.host.status()[left[0]]["voters"])
        if not dead or len(voters - set(dead)) * 2 <= len(voters) or self.host.mixed:
            return self.wait()
        clients = [self.settler.connected(server) for server in left]
        start = self.host.recorder.now()
        self.host.kill_at_once(*dead)

        def goes_on(client: Client) -> bool:
            return self.settler.mark(client).ok and client.members(people.MARKERS).ok

        def time(client: Client) -> None:
            self.settler.until(client.server, "go on", goes_on, client=client)
            self.host.note("halved", client.server, start, f"without {dead}")

        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(time, clients))
        self.host.lab("kill", *dead)
        self.wait(0, 4)
        self.host.lab("start", *dead)
