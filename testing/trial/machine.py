"""The machine that a step runs on: its folders, and its share of the plan."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from rig.host import Words
from trial.kit import Kit
from trial.plan import Plan, Server


class Machine:
    def __init__(
        self,
        kit: Kit,
        number: int,
        work: Path,
        out: Path,
        spare: Path | None,
        absent: list[int],
    ) -> None:
        self.kit, self.number, self.work, self.out = kit, number, work, out
        self.spare = spare or work
        self.plan = Plan.read(kit.plan_file)
        if number not in self.plan.machines:
            sys.exit(f"the plan has no machine {number}")
        # The machines that run this step.
        self.company = self.plan.machines - set(absent)
        # What all machines get from the one that made it.
        self.shared = work / "shared"
        self.credentials = self.shared / "credentials"
        self.backlog_file = self.shared / "backlog.json"
        for folder in (self.shared, out):
            folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.program = kit.unpack(work)
        self.servers_program = kit.unpack(work, for_servers=True)

    @property
    def reports(self) -> bool:
        return self.number == self.plan.reporter

    def new_record(self, start: int, step: str) -> Path:
        """The one folder for all that a step leaves."""
        folder = self.out / f"{start}-{step}"
        folder.mkdir()
        return folder

    def own(self, servers: list[Server]) -> list[Server]:
        return [server for server in servers if server.machine == self.number]

    def ratchet(
        self, words: Words, java_options: str = "", under: Words = (), **options: Any
    ) -> subprocess.Popen[str]:
        program = self.program if words[0] == "bench" else self.servers_program
        line = [str(word) for word in (*under, program, *words)]
        environment = {**os.environ, "RATCHET_JAVA_OPTS": java_options}
        return subprocess.Popen(line, env=environment, text=True, **options)

    def output_of(self, *words: object) -> tuple[int, str]:
        """The exit code of a `ratchet` command, and its results."""
        process = self.ratchet(words, stdout=subprocess.PIPE)
        text = process.communicate()[0]
        return process.returncode, text

    def bench(self, verb: str, servers: list[Server]) -> list[object]:
        return [
            *["bench", verb, "--entries", self.plan.entries],
            *["--url", urls(servers), "--password-file", self.kit.password_file],
            *["--starttls", "--ca", self.kit.authority],
        ]

    def backlog(self) -> list[object]:
        return ["--backlog", self.backlog_file] if self.backlog_file.exists() else []


def urls(servers: list[Server]) -> str:
    return ",".join(server.url for server in servers)
