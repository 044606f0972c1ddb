"""Wrong clocks, and as much of a memory snapshot as a process allows."""

import glob
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import population as people
from moves import Moves

DAY = 86_400
LIBRARY = "/usr/lib/*/faketime/libfaketimeMT.so.1"


class Clock:
    """How far the clocks of some servers are off. They read that once a second."""

    def __init__(self, file: Path, uptime_too: bool) -> None:
        self._file, self._uptime_too = file, uptime_too

    def set(self, seconds: float) -> None:
        fresh = self._file.with_suffix(".new")
        fresh.write_text(f"{seconds:+.3f}\n")
        fresh.replace(self._file)

    def wrapper(self) -> list[str]:
        if not (found := glob.glob(LIBRARY)):
            raise RuntimeError("Wrong clocks need Debian's package faketime.")
        return [
            "env",
            f"LD_PRELOAD={found[0]}",
            f"FAKETIME_TIMESTAMP_FILE={self._file}",
            "FAKETIME_CACHE_DURATION=1",
            f"FAKETIME_DONT_FAKE_MONOTONIC={int(not self._uptime_too)}",
            "FAKETIME_FORCE_MONOTONIC_FIX=0",
            "NO_FAKE_STAT=1",
        ]


class Clocks(Moves):
    @contextmanager
    def _own_clock(
        self, servers: list[str], off: float, uptime_too: bool = False
    ) -> Iterator[Clock]:
        clock = Clock(self.host.new_image(), uptime_too)
        clock.set(off)
        self.host.restart_under(clock.wrapper(), *servers)
        self.settler.barrier()
        yield clock
        self.settler.barrier()
        self.host.restart_under([], *servers)

    def wrong_clocks(self) -> None:
        """Under half of the voters start days off, and jump, also while a site is cut off."""
        voters = self.host.status()[self.pick()]["voters"]
        if len(voters) < 3 or self.host.mixed:
            return self.wait()
        servers = self.random.sample(voters, (len(voters) - 1) // 2)
        first, *jumps = self.random.sample([-3 * DAY, -30, 30, 3 * DAY], 4)
        with self._own_clock(servers, first) as clock:
            for off in jumps[:2]:
                self.wait(3, 4)
                clock.set(off)
            with self.cut(*self.host.mates(servers[0])):
                clock.set(jumps[2])
                self.wait(7, 8)

    def memory_snapshot(self) -> None:
        """A server's memory and disk stand still while the rest go on. It then resumes
        with a new token, with requests waiting, and with clocks that show no gap.

        No original runs on meanwhile, since a process cannot be copied.
        """
        if len(self.host.urls) < 3 or self.host.mixed:
            return self.wait()
        server, behind = self.pick(), 0.0
        with self._own_clock([server], 0, uptime_too=True) as clock:
            for _ in range(3):
                reader = self.settler.connected(server)
                with self.host.paused(server):
                    start = self.host.recorder.now()
                    self.save_on(self.pick(server))
                    self.wait(2, 6)
                    with self.host.event("lost", server, "memory snapshot"):
                        self.host.new_token(server)
                    answer = reader.start_members(people.MARKERS)
                    behind += self.host.recorder.now() - start
                    clock.set(-behind)
                answer()
                reader.close()
                self.settler.barrier()
