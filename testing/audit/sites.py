"""Faults that part a site from the others, or its servers from each other."""

import errno
import socket
from urllib.parse import urlsplit

import population as people
from client import Client
from moves import Moves

CUT_OFF = "is cut off from the other sites"
# A new run begins connected.
CONNECTED = ("saved in two sites again", " begins at USN ")
SPLITS = 8


class Sites(Moves):
    def _says_cut_off(self, server: str) -> bool:
        log = self.host.log(server)
        return log.rfind(CUT_OFF) > max(map(log.rfind, CONNECTED))

    def site_cut_off(self) -> None:
        """It goes on saving unless it is strict, and all that an operator asks says so."""
        site, others = self.site_and_rest()
        if not others or len(site) < 2 or self.host.mixed:
            return self.wait()
        strict = self.host.setting(site[0], "when-cut-off") == "refuse"
        with self.cut(*site), self.during("cut-off", "", *site):
            for server in site:
                if strict:
                    with self.host.event("alone", server, "a strict site, cut off"):
                        self.settler.try_writes(server, 3)
                else:
                    self.save_on(server, "save while cut off")
                said = lambda: self._says_cut_off(server)
                self.settler.wait_for(server, "log that its site is cut off", said)
            refused = self.host.operate("status", "--safe-to-revert", *site).returncode
            self.host.told(site[0], "that its site is not safe to revert", refused != 0)
            if not strict:
                self._copy_without(others[0], "backup", site[0])
                self._copy_without(site[0], "export", others[0])
            self.wait(1, 3)
        for server in site:
            connected = lambda: not self._says_cut_off(server)
            self.settler.wait_for(server, "save in two sites again", connected)

    def _copy_without(self, server: str, how: str, far: str) -> None:
        """A copy that cannot have a saved write must exit 1."""
        if len(self.host.mates(far)) > 1:
            self.save_on(far)
            file = [str(self.host.new_image())] * (how == "backup")
            code = self.host.operate(how, *file, "--server", server).returncode
            self.host.told(server, f"that its {how} lacks a site", code == 1)

    def left_out(self) -> None:
        """A frozen server misses a write, and has a read waiting when it thaws.

        By then the writer, or all the rest of the site, may be down or frozen.
        """
        site, _ = self.site_and_rest()
        if len(site) < 2 or len(self.host.urls) < 3:
            return self.wait()
        server, writer, *rest = self.random.sample(site, len(site))
        absences: list[list[str]] = [[], [writer], [writer, *rest]]
        for gone in absences:
            verb, back = self.random.choice([("kill", "start"), ("pause", "resume")])
            reader = self.settler.connected(server)
            with self.host.paused(server):
                self.wait(0, 1.5)
                self.save_on(writer)
                if gone:
                    self.host.lab(verb, *gone)
                answer = reader.start_members(people.MARKERS)
            answer()
            reader.close()
            if gone:
                self.host.lab(back, *gone)
            self.settler.barrier()

    def cut_pair(self) -> None:
        """Two servers of a site reach all but each other, and both go on."""
        site, _ = self.site_and_rest()
        if len(site) < 3 or self.host.mixed:
            return self.wait()
        pair = self.random.sample(site, 2)
        self.host.lab("partition", *pair)
        self.settler.barrier()
        self.wait(8, 9)
        self.host.lab("heal")

    def site_splits(self) -> None:
        """One split follows another with no heal, while the list of members changes.

        Each server of another site reaches one part, the other, or both.
        """
        site, others = self.site_and_rest()
        if len(site) < 2:
            return self.wait()
        for _ in range(SPLITS):
            order, size = self.random.sample(site, len(site)), self.random.randrange(
                1, len(site)
            )
            sides = [order[:size], order[size:]]
            if self.random.random() < 0.5:
                for server in others:
                    if (side := self.random.randrange(3)) < len(sides):
                        sides[side].append(server)
            self.host.lab("partition", *map(",".join, sides))
            self.wait(0, 5)
        self.host.lab("heal")

    def outdated_pair(self) -> None:
        """Two servers of different sites start late, and reach only each other."""
        site, others = self.site_and_rest()
        if not others or len(self.host.urls) < 5 or self.host.mixed:
            return self.wait()
        pair = [self.random.choice(site), self.random.choice(others)]
        self.host.lab("kill", *pair)
        self.save_on(self.pick(*pair))
        with self.cut(*pair), self.during("gated", "outdated pair", *pair):
            self.host.lab("start", *pair)
            self.wait(5, 6)

    def left_alone(self) -> None:
        """It answers nothing and names the way out, while the rest of its site goes on."""
        site, _ = self.site_and_rest()
        if len(site) < 2 or len(self.host.urls) < 3 or self.host.mixed:
            return self.wait()
        server = self.random.choice(site)
        reader = self.settler.connected(server)
        with self.cut(server), self.host.event("outvoted", server):
            for _ in range(3):
                _answers(reader)
            for other in set(site) - {server}:
                self.settler.until(other, "answer without a mate", _answers)
                self.save_on(other)
            self.await_advice(server, "ratchet remove")
            unready = not self.host.is_ready(server)
            self.host.told(server, "at /ready that it is alone", unready)
            with socket.socket() as late:
                url = urlsplit(self.host.urls[server])
                closed = late.connect_ex((url.hostname, url.port)) == errno.ECONNREFUSED
            self.host.told(server, "by a closed port that it is alone", closed)
        reader.close()
        self.settler.wait_for(server, "be ready", lambda: self.host.is_ready(server))


def _answers(client: Client) -> bool:
    return client.members(people.MARKERS).ok
