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


def check(machine: Machine, patience: int) -> bool:
    """Holds every answer so far against two replicas read whole, and compares all replicas."""
    meeting = Meeting(machine, machine.plan.reporter)
    collect_records(meeting, patience)
    if not machine.reports:
        return True
    servers = running_servers(machine)
    say(f"checking {len(servers)} running servers")
    words = [*machine.bench("check", servers), *machine.backlog(), "--json"]
    words += ["--scan", 2, "--timeout", 120, *machine.records.glob("*/*.rec")]
    promises = json.loads(machine.output_of(*words)[1] or "{}").get("promises", [])
    lines = []
    for promise in promises:
        verdict = "kept" if promise["kept"] else f"BROKEN {promise['violations']} times"
        lines.append(f"{promise['promise']:14} {verdict}: {promise['evidence']}")
        lines += (f"    {example}" for example in promise["examples"])
    print(*lines, sep="\n", flush=True)
    cluster = ["--url", servers[0].console, "--credentials", machine.credentials]
    differ, comparison = machine.output_of("verify", *cluster)
    print(*comparison.splitlines()[-5:], sep="\n")
    (machine.out / "check.txt").write_text("\n".join([*lines, comparison]))
    return bool(promises) and all(each["kept"] for each in promises) and not differ
