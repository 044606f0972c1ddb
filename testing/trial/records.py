"""Brings every machine's recordings and logs to the reporter, and judges them there."""

import json
import tarfile
import time
from pathlib import Path

from rig.host import say
from trial.machine import Machine
from trial.meeting import Meeting
from trial.plan import Server
from trial.process import ever_started

KEPT_LOG_BYTES = 1 << 20
# Each waits for a server, so their number does not follow the cores here.
READERS = 32
RUNNING = "running.json"
SMALL_FILES = ["logs/*", "machine-*", "running-*", "seconds-*"]


def collect_records(meeting: Meeting, folder: Path, patience: int) -> None:
    """Every machine keeps its own share too."""
    machine = meeting.machine
    logs = folder / "logs"
    logs.mkdir()
    own = ever_started(machine)
    for process in own:
        (logs / process.server.name).write_bytes(
            process.news_in_log()[-KEPT_LOG_BYTES:]
        )
    running = " ".join(process.server.name for process in own if process.pid)
    (folder / f"running-{machine.number}").write_text(running)
    meeting.collect(folder, patience)
    if machine.reports:
        note_running(machine, folder)


def pack_away(folder: Path) -> None:
    """Hundreds of machines' small files become one. Recordings and reports stay beside it."""
    names = [name for pattern in SMALL_FILES for name in sorted(folder.glob(pattern))]
    with tarfile.open(folder / "machines.tar.xz", "w:xz") as archive:
        for name in names:
            archive.add(name, name.relative_to(folder))
            name.unlink()
    (folder / "logs").rmdir()


def note_running(machine: Machine, folder: Path) -> None:
    """What the reporter last heard from each machine."""
    heard = last_heard(machine)
    heard |= {file.name: file.read_text().split() for file in folder.glob("running-*")}
    (machine.out / RUNNING).write_text(json.dumps(heard))


def last_heard(machine: Machine) -> dict[str, list[str]]:
    file = machine.out / RUNNING
    return json.loads(file.read_text()) if file.exists() else {}


def running_servers(machine: Machine) -> list[Server]:
    names = {name for names in last_heard(machine).values() for name in names}
    return [server for server in machine.plan.with_clones if server.name in names]


def compare(machine: Machine, chosen: list[Server], patience: int) -> bool:
    """Afterwards any replica speaks for all, so most machines can be given back."""
    meeting = Meeting(machine, machine.plan.reporter)
    folder = machine.new_record(meeting.agree_on_time(0, patience), "compare")
    collect_records(meeting, folder, patience)
    if not machine.reports:
        return True
    pack_away(folder)
    servers = [server for server in running_servers(machine) if server in chosen]
    cluster = ["--url", servers[0].console, "--credentials", machine.credentials]
    names = (server.name for server in servers)
    began = time.time()
    differ, comparison = machine.output_of("verify", *cluster, *names)
    comparison += f"It took {time.time() - began:.0f} s.\n"
    print(*comparison.splitlines()[-5:], sep="\n")
    (folder / "report.txt").write_text(comparison)
    return not differ


def check(machine: Machine, remaining: list[Server]) -> bool:
    """Holds every answer so far against two whole reads, each shared by half of those replicas."""
    if not machine.reports:
        return True
    servers = [server for server in running_servers(machine) if server in remaining]
    began = time.time()
    folder = machine.new_record(int(began), "check")
    say(f"checking {len(servers)} running servers")
    words = [*machine.bench("check", servers), *machine.backlog(), "--json"]
    words += ["--scan", 2, "--by-unit", "--threads", READERS, "--timeout", 120]
    words += machine.out.glob("*/*.rec")
    promises = json.loads(machine.output_of(*words)[1] or "{}").get("promises", [])
    lines = []
    for promise in promises:
        verdict = "kept" if promise["kept"] else f"BROKEN {promise['violations']} times"
        lines.append(f"{promise['promise']:14} {verdict}: {promise['evidence']}")
        lines += (f"    {example}" for example in promise["examples"])
    lines.append(f"It took {time.time() - began:.0f} s.")
    print(*lines, sep="\n", flush=True)
    (folder / "report.txt").write_text("".join(f"{line}\n" for line in lines))
    return bool(promises) and all(each["kept"] for each in promises)
