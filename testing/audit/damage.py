"""Flipped bits in table files and journal segments."""

import shutil
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import population as people
from moves import Moves

# The scrub covers a small directory about once a minute.
SCRUB_SECONDS = 90
TABLES, SEGMENTS = "state-*/entries/*.sst", "state-*/journal/*.log"

Place = tuple[Path, int]


@dataclass
class Flip:
    server: str
    file: Path
    at: int
    after: bytes  # The bytes from there, around the bit, by which a copy is known.
    start: float
    told: int


class Damage(Moves):
    def flip_in_table(self) -> None:
        self._flip_and_go_on(lambda server: self._choose(server, TABLES))

    def flip_in_entry(self) -> None:
        self._flip_and_go_on(self._find_room)

    def flip_in_journal(self) -> None:
        self._flip_and_go_on(lambda server: self._choose(server, SEGMENTS))

    def _flip_and_go_on(self, aim: Callable[[str], Place]) -> None:
        server = self.pick()
        self.host.lab(self.random.choice(["stop", "kill"]), server)
        flip = self._flip(server, *aim(server))
        self.host.lab("start", server)
        self._await_repair(flip, self.random.random() < 0.7)

    def flip_while_serving(self) -> None:
        """The cache may hide it from reads, so that only the scrub can find it."""
        server = self.pick()
        self.host.lab("stop", server)
        self.host.lab("start", server)
        self.settler.serving(server)
        with self.host.paused(server):
            pattern = self.random.choice([TABLES, SEGMENTS])
            place = self._choose(server, pattern, shared=False)
            flip = self._flip(server, *place)
        self._await_repair(flip, False)

    def flip_and_rebuild(self) -> None:
        """An empty server reaches only the damaged one, which has not noticed yet."""
        if len(self.host.urls) < 4:
            return self.flip_in_entry()
        server = self.pick()
        empty = self.pick(server)
        with self.load.drained(server, empty):
            self.settler.safe_to_revert(server, empty)
            self.host.lab("stop", server)
            self.host.lab("kill", empty)
        flip = self._flip(server, *self._find_room(server))
        self.host.lab("partition", f"{server},{empty}")
        with self.host.event("lost", empty, "empty disk"):
            self.host.swap(empty, None)
        self.host.lab("start", server, empty)
        self.wait(4, 5)
        self.host.lab("heal")
        self._await_repair(flip, False)

    def _choose(self, server: str, pattern: str, shared: bool = True) -> Place:
        """Among the data: a table's padding and a segment's unused end have no checksum."""
        files = sorted(self.host.files(server, pattern))
        own = [file for file in files if shared or file.stat().st_nlink == 1]
        if not own:
            return self._choose(server, SEGMENTS, shared)
        file = self.random.choices(own, [file.stat().st_size for file in own])[0]
        content = file.read_bytes()
        used = len(content) // 2 if pattern == TABLES else len(content.rstrip(b"\0"))
        return file, self.random.randrange(used)

    def _find_room(self, server: str) -> Place:
        """Where a table holds a room's number, which a roll call then has to read."""
        tables = {file: file.read_bytes() for file in self.host.files(server, TABLES)}
        for room in self.random.sample(list(people.rooms().values()), 100):
            for file, content in tables.items():
                if (at := content.find(room["roomNumber"][0][:12].encode())) >= 0:
                    return file, at
        return self._choose(server, TABLES)

    def _flip(self, server: str, file: Path, at: int) -> Flip:
        if file.stat().st_nlink > 1:
            own = self.host.new_image()
            shutil.copy(file, own)
            own.replace(file)
        content, mode = file.read_bytes(), file.stat().st_mode
        flipped = bytes([content[at] ^ 1 << self.random.randrange(8)])
        file.chmod(0o600)
        with file.open("r+b") as opened:
            opened.seek(at)
            opened.write(flipped)
        file.chmod(mode)
        low, start = max(0, at - 32), self.host.recorder.now()
        after = content[low:at] + flipped + content[at + 1 : at + 32]
        self.host.note("flipped", server, start, f"byte {at} of {file.name}")
        return Flip(server, file, low, after, start, len(self.host.log(server)))

    def _await_repair(self, flip: Flip, read_all: bool) -> None:
        server, host = flip.server, self.host
        if read_all:
            self.copy(server, "backup")
            self._call_roll(server)
        deadline = flip.start + SCRUB_SECONDS + self.settler.bound
        while server in self._holders(flip) and host.recorder.now() < deadline:
            self.wait(0.1, 0.2)
        self.settler.barrier()
        host.note("damaged", server, flip.start, " ".join(self._holders(flip)))
        if "damaged" in host.log(server)[flip.told :]:
            host.note("hit", server, flip.start, f"damage in {flip.file.suffix}")
        for each in host.urls:
            self._call_roll(each)

    def _call_roll(self, server: str) -> None:
        self.settler.until(server, "list the rooms", lambda c: c.roll_call().ok)

    def _holders(self, flip: Flip) -> list[str]:
        """The servers that have the flipped bit in a file that is not set aside."""
        pattern = f"state-*/*/*{flip.file.suffix}"
        return [
            server
            for server in sorted(self.host.urls)
            if any(_holds(file, flip) for file in self.host.files(server, pattern))
        ]


def _holds(file: Path, flip: Flip) -> bool:
    try:
        with file.open("rb") as opened:
            opened.seek(flip.at)
            return opened.read(len(flip.after)) == flip.after
    except FileNotFoundError:
        return False
