"""Faults that strike while a server is far behind: in a replay, a drain or a copy."""

import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from moves import Moves

INTAKE_WAVES = 120
COPY_STAGES = ("copying the directory from", "copied ")
SWEEP_STAGES = ("fetching the latest values from", " layers with ")
HEAL_STAGES = ("begun", "fetching", "part shown", "shown")
BULK_HEAL = "healing this site in bulk from"


class Backlogs(Moves):
    def long_catch_up(self) -> None:
        """A server goes back to before an intake, and is struck while it catches up.

        It may then come back with a copy of its disk from the middle of that.
        """
        server = self.random.choice(self.founders)
        name = self.snapshot(server)
        self.intake.work(self.pick(), INTAKE_WAVES)
        self.tide.rise(self.pick())
        self.settler.barrier()
        told = len(self.host.log(server))
        self.revert(server, self.random.choice([name, "first"]))
        images: list[Path] = []
        for _ in range(self.random.randint(2, 4)):
            self.await_fetch(server, told)
            self.wait(0, 0.1)
            self.host.crash(server)
            told = len(self.host.log(server))
            if images and self.random.random() < 0.5:
                with self.stopped_and_lost(server, "disk of mid catch-up"):
                    self.host.swap(server, images.pop(0))
            else:
                images.append(self.host.new_image())
                shutil.copytree(self.host.data(server), images[-1])
                self.host.lab("start", server)
        self.await_fetch(server, told)
        self.intake.search(server, listing=True)
        self.tide.sound(server)

    def long_absence(self) -> None:
        """A server misses more than a short retention keeps, while down or cut off."""
        if len(self.host.urls) == 2:
            return self.ballast()
        server = self.pick()
        cut = self.random.random() < 0.5
        self.host.lab("partition" if cut else "kill", server)
        self.outrun(server)
        self.host.lab(*(["heal"] if cut else ["start", server]))

    def struck_in_drain(self) -> None:
        """A site and the rest each take a tide in a cut. Faults follow the heal at once."""
        server = self.pick()
        site = self.host.mates(server)
        if not 2 <= len(site) <= len(self.host.urls) - 2:
            return self.long_absence()
        far = self.pick(*site)
        snapshot = self.snapshot(server)
        with self.cut(*site):
            backlog = self.tide.rise(server, far)
            watched = self.random.choice([server, far])
            before, start = self.usn(watched), self.host.recorder.now()
        share = self.random.uniform(0.05, 0.6)
        while self.host.recorder.now() < start + 10:
            drained = self.usn(watched) - before
            if drained > backlog * share:
                if drained < backlog:
                    self.host.note("hit", watched, start, "drain")
                break
        for victim in (watched, self.pick()):
            self._strike(victim)
        if self.random.random() < 0.5:
            self.revert(server, snapshot)
        self.settler.barrier()
        self.tide.sound(*self.host.urls)

    def struck_in_seeding(self) -> None:
        """The receiver is frozen in a copy or its switch, while it or its source fails."""
        server = self.pick()
        for emptied in (True, False):
            self._struck_in_copy(server, emptied)

    def _struck_in_copy(self, server: str, emptied: bool) -> None:
        told = len(self.host.log(server))
        if emptied or len(self.host.urls) < 3:
            with self.stopped_and_lost(server, "empty disk"):
                self.host.swap(server, None)
        else:
            witness = self.random.choice(self.host.status()[server]["witnesses"])
            with self.cut(server, witness):
                self.host.lab("partition", server)
                self.outrun(server)
        for _ in range(3):
            source = self._await_copy(server, told)
            if not source:
                break
            with self.host.paused(server):
                told = len(self.host.log(server))
                at_source = self.random.random() < 0.5
                if at_source:
                    self._strike(source)
            if not at_source:
                self._strike(server)
        self.settler.barrier()
        self.tide.sound(server)

    def struck_in_sweep(self) -> None:
        """A server goes back to before the journal. It or a source fails in its sweep."""
        if len(self.host.urls) < 3:
            return self.long_absence()
        server = self.pick()
        name = self.snapshot(server)
        self.intake.work(self.pick(), INTAKE_WAVES // 8)
        self.tide.rise(self.pick())
        self.outrun()
        for stage in self.random.sample(SWEEP_STAGES * 2, 4):
            self.settler.barrier()
            told = len(self.host.log(server))
            self.revert(server, name)
            if sources := self._await_sweep(server, told, stage):
                if self.random.random() < 0.5:
                    with self.host.paused(server):
                        self._strike(self.random.choice(sources))
                else:
                    self._strike(server)
            self.settler.serving(server)
            self.intake.search(server, listing=True)
            self.tide.sound(server)

    def _await_sweep(self, server: str, told: int, stage: str) -> list[str]:
        """The sources, once the log after `told` shows that stage."""
        start = self.host.recorder.now()
        while self.host.recorder.now() < start + 20:
            log = self.host.log(server)[told:]
            if stage in log:
                self.wait(0, 0.3 if stage == SWEEP_STAGES[0] else 0.02)
                self.host.note("hit", server, start, "sweep")
                ports = re.findall(
                    r":(\d+)", log.split(SWEEP_STAGES[0])[1].split("\n")[0]
                )
                return [s for p in ports if (s := self.host.with_peer_port(int(p)))]
            if "serving, after" in log:
                break
            time.sleep(0.002)
        return []

    def struck_in_heal(self) -> None:
        """A site that serves takes in tides after a cut, and it or the other side fails."""
        site = self.host.mates(self.pick())
        if not 2 <= len(site) <= len(self.host.urls) - 2 or self.host.mixed:
            return self.struck_in_drain()
        for stage in self.random.sample(HEAL_STAGES, len(HEAL_STAGES)):
            server, far = self.random.choice(site), self.pick(*site)
            snapshot = self.snapshot(server)
            with self.cut(*site):
                backlog = 2 * self.tide.rise(far)
                self.intake.work(far, INTAKE_WAVES // 8)
                told = {each: len(self.host.log(each)) for each in site}
                before = self.usn(server)
            leaders: Callable[[], list[str]] = lambda: [
                s for s in site if BULK_HEAL in self.host.log(s)[told[s] :]
            ]
            start = self.host.recorder.now()
            while self.host.recorder.now() < start + 20:
                share = (self.usn(server) - before) / backlog
                reached: dict[str, Callable[[], object]] = {
                    "begun": leaders,
                    "fetching": lambda: self.fetches_layers(server, start),
                    "part shown": lambda: share > 0.1,
                    "shown": lambda: share > 0.95,
                }
                if reached[stage]():
                    how = "bulk heal" if leaders() else "heal"
                    self.host.note("hit", server, start, f"{how} {stage}")
                    break
                if share > 0.95:
                    break
            self._strike(self.random.choice([server, far, *leaders()]))
            if self.random.random() < 0.3:
                self.revert(server, snapshot)
            self.settler.barrier()
            self.tide.sound(*self.host.urls)
            self.intake.search(*site, listing=True)

    def _await_copy(self, server: str, told: int) -> str | None:
        """The source, once the log after `told` shows a copy at a random stage."""
        stage, start = self.random.choice(COPY_STAGES), self.host.recorder.now()
        while self.host.recorder.now() < start + 8:
            log = self.host.log(server)[told:]
            if "serving, after" in log:
                break
            if found := re.search(rf"{stage}.*?:(\d+)", log):
                self.wait(0, 0.05)
                self.host.note("hit", server, start, "copy")
                return self.host.with_peer_port(int(found[1]))
            time.sleep(0.002)
        return None

    def _strike(self, server: str) -> None:
        """A short fault that loses nothing."""
        how = self.random.choice(["crash", "crash", "pause", "cut", "token"])
        if how == "crash":
            self.host.crash(server)
            self.host.lab("start", server)
        elif how == "pause":
            with self.host.paused(server):
                self.wait(0.5, 3)
        elif how == "cut":
            with self.cut(server):
                pass
        else:
            with self.host.event("lost", server, "token rewritten"):
                self.host.new_token(server)

    def upgrade(self, site: str) -> None:
        servers = [s for s in sorted(self.host.urls) if self.host.site(s) == site]
        self.host.lab("stop", *servers)
        self.host.old.remove(site)
        self.host.lab("start", *servers)
        self.settler.barrier()

    def old_release_back(self) -> None:
        """A server of an upgraded site is reverted, program and all."""
        server = self.pick(
            *[s for s in self.host.urls if self.host.site(s) in self.host.old]
        )
        if len(self.host.mates(server)) < 2:
            return self.wait()
        with self.host.event("lost", server, "revert to the old release"):
            self.host.lab("revert", server, "first", release=self.host.releases[-1])
        with self.host.event("gated", server, "the old release in an upgraded site"):
            self.wait(6, 7)
        self.host.lab("stop", server)
        self.host.lab("start", server)

    def rolling_restart(self) -> None:
        for server in self.host.urls:
            self._restart(server)

    def _restart(self, server: str) -> None:
        self.host.lab("stop", server)
        self.host.lab("start", server)
        self.settler.serving(server)
