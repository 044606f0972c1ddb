"""Brings every machine's recordings and logs to the reporter, and judges them there."""

import json
import tarfile

from rig.host import say
from trial.machine import Machine
from trial.meeting import Meeting
from trial.plan import Server
from trial.process import ever_started

KEPT_LOG_BYTES = 1 << 20


def collect_records(meeting: Meeting, patience: int) -> None:
    machine = meeting.machine
    logs = machine.records / "logs"
    logs.mkdir(exist_ok=True)
    own = ever_started(machine)
    for process in own:
        end = process.log.read_bytes()[-KEPT_LOG_BYTES:]
        (logs / process.server.name).write_bytes(end)
    running = " ".join(process.server.name for process in own if process.pid)
    (machine.records / f"running-{machine.number}").write_text(running)
    meeting.collect(machine.records, patience)
    if machine.reports:
        with tarfile.open(machine.out / "logs.tar.gz", "w:gz") as archive:
            archive.add(logs, "logs")


def running_servers(machine: Machine) -> list[Server]:
    """As the reporter last heard."""
    lists = machine.records.glob("running-*")
    names = {name for file in lists for name in file.read_text().split()}
    return [server for server in machine.plan.with_clones if server.name in names]


def compare(machine: Machine, patience: int) -> bool:
    """Afterwards any replica speaks for all, so most machines can be given back."""
    collect_records(Meeting(machine, machine.plan.reporter), patience)
    if not machine.reports:
        return True
    servers = running_servers(machine)
    cluster = ["--url", servers[0].console, "--credentials", machine.credentials]
    names = (server.name for server in servers)
    differ, comparison = machine.output_of("verify", *cluster, *names)
    print(*comparison.splitlines()[-5:], sep="\n")
    (machine.out / "compare.txt").write_text(comparison)
    return not differ


def check(machine: Machine, remaining: list[Server]) -> bool:
    """Holds every answer so far against two of those replicas, read whole."""
    if not machine.reports:
        return True
    servers = [server for server in running_servers(machine) if server in remaining]
    say(f"checking {len(servers)} running servers")
    words = [*machine.bench("check", servers), *machine.backlog(), "--json"]
    words += ["--scan", 2, "--by-unit", "--threads", 4, "--timeout", 120]
    words += machine.records.glob("*/*.rec")
    promises = json.loads(machine.output_of(*words)[1] or "{}").get("promises", [])
    lines = []
    for promise in promises:
        verdict = "kept" if promise["kept"] else f"BROKEN {promise['violations']} times"
        lines.append(f"{promise['promise']:14} {verdict}: {promise['evidence']}")
        lines += (f"    {example}" for example in promise["examples"])
    print(*lines, sep="\n", flush=True)
    (machine.out / "check.txt").write_text("".join(f"{line}\n" for line in lines))
    return bool(promises) and all(each["kept"] for each in promises)
