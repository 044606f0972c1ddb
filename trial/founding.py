"""The steps that make the cluster and its data."""

import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Sequence

from rig.host import say
from trial.machine import Machine
from trial.meeting import Meeting
from trial.plan import ADMIN_PORTS, Server
from trial.process import ServerProcess, ever_started, processes

LONGEST_WAIT = 3600


def prepare(machine: Machine) -> None:
    """Only the first server's machine has work to do, so the others need not exist yet."""
    for first in processes(machine, machine.plan.servers[:1]):
        first.configure()
        generate = ["bench", "generate", "--entries", machine.plan.entries]
        ldif = machine.ratchet(generate, "-Xmx1g", stdout=subprocess.PIPE)
        init: list[object] = ["init", "--ldif", "/dev/stdin", "--data", first.data]
        init += ["--credentials", machine.credentials]
        init += ["--admin-password-file", machine.kit.password_file]
        if machine.ratchet(init, stdin=ldif.stdout).wait() or ldif.wait():
            ldif.kill()
            sys.exit("the import failed")


def up(machine: Machine, patience: int) -> None:
    founder = machine.plan.servers[0].machine
    if machine.number == founder and not machine.credentials.exists():
        sys.exit("run `prepare` first")
    Meeting(machine, founder).hand_out(machine.credentials, patience)
    own = processes(machine, machine.plan.servers)
    for process in own:
        process.start()
    for process in own:
        await_settled(process, machine.plan.servers)


def is_running(server: Server) -> bool:
    """A server's admin port is open from its start, also while it waits for a copy."""
    try:
        socket.create_connection((server.host, ADMIN_PORTS + server.number), 30).close()
    except OSError:
        return False
    return True


def await_settled(process: ServerProcess, needed: Sequence[Server] = ()) -> None:
    """Until it serves, knows every server of the plan, and has caught up."""
    name, deadline = process.server.name, time.time() + LONGEST_WAIT
    roll_called = time.time()
    while process.pid and time.time() < deadline:
        if time.time() > roll_called + 60:
            roll_called = time.time()
            if down := next((each for each in needed if not is_running(each)), None):
                sys.exit(f"{down.name} is not running")
        metrics = process.metrics()
        if (
            metrics.get("ratchet_ready")
            and metrics.get("ratchet_servers", 0) >= len(process.machine.plan.servers)
            and not metrics.get("ratchet_lag_changes")
        ):
            return
        time.sleep(1)
    last_lines = process.log.read_text().splitlines()[-3:]
    sys.exit("\n".join([f"{name} does not serve. Its log ends:", *last_lines]))


def backlog(machine: Machine, server: Server, changes: int, uniform: bool) -> None:
    if machine.backlog_file.exists() or any(machine.records.glob("*-load")):
        sys.exit("`check` can judge only one backlog, made before the first load")
    for process in processes(machine, [server]):
        process.signal(signal.SIGTERM)
        words: list[object] = ["bench", "backlog", process.data, "--changes", changes]
        words += ["--entries", machine.plan.entries, "--out", machine.backlog_file]
        if machine.ratchet([*words, *["--uniform"] * uniform], "-Xmx4g").wait():
            sys.exit("no backlog was made")
        say(f"{server.name} is applying the backlog")
        process.start()
        await_settled(process)
    Meeting(machine, server.machine).hand_out(machine.shared, LONGEST_WAIT)
    for process in ever_started(machine):
        if process.pid:
            await_settled(process)


def status(machine: Machine) -> None:
    free = shutil.disk_usage(machine.work).free / 1e9
    for process in ever_started(machine):
        metrics = process.metrics()
        state = "ready" if metrics.get("ratchet_ready") else "waits"
        figures = (
            f"{name}={metrics[key]:.0f}"
            for name in ("servers", "links", "lag_changes", "seed_copied_bytes")
            if metrics.get(key := f"ratchet_{name}")
        )
        state = state if process.pid else "down"
        print(process.server.name, state, *figures, f"free={free:.1f}G")
