"""The steps that make the cluster and its data."""

import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence

from rig.host import say
from trial.machine import Machine
from trial.meeting import Meeting
from trial.plan import ADMIN_PORTS, Server
from trial.process import ServerProcess, blocked_addresses, ever_started, processes

LONGEST_WAIT = 3600
UNFOLDED = "ratchet_store_untidied_changes"
FEW_CHANGES = 2_000_000
SHOWN_METRICS = {
    "servers": "ratchet_servers",
    "links": "ratchet_links",
    "lag": "ratchet_lag_changes",
    "unfolded": UNFOLDED,
    "copied": "ratchet_seed_copied_bytes",
}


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
    """Servers that run already are left alone. A machine that is missing is awaited once."""
    founder = machine.plan.servers[0]
    if machine.number == founder.machine and not machine.credentials.exists():
        sys.exit("run `prepare` first")
    meeting = Meeting(machine, founder.machine)
    meeting.hand_out(machine.shared, patience)
    own = processes(machine, machine.plan.servers)
    try:
        for process in own:
            process.start()
        for process in own:
            await_settled(process, needed=[founder])
    finally:
        meeting.agree_on_time(0, LONGEST_WAIT)
    for process in own:
        await_settled(process)


def is_running(server: Server) -> bool:
    """A server's admin port is open from its start, also while it waits for a copy."""
    try:
        socket.create_connection((server.host, ADMIN_PORTS + server.number), 30).close()
    except OSError:
        return False
    return True


def await_settled(
    process: ServerProcess,
    also: Callable[[dict[str, float]], bool] = lambda metrics: True,
    needed: Sequence[Server] = (),
) -> None:
    """Until it serves and has caught up, unless it or a needed server ends."""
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
            and also(metrics)
            and not metrics.get("ratchet_lag_changes")
        ):
            return
        time.sleep(1)
    last_lines = process.log.read_text().splitlines()[-3:]
    sys.exit("\n".join([f"{name} does not serve. Its log ends:", *last_lines]))


def backlog(machine: Machine, server: Server, changes: int, uniform: bool) -> None:
    if machine.backlog_file.exists():
        sys.exit("`check` can judge only one backlog")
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
        cut_off = server.address in blocked_addresses(machine, process.server.site)
        if process.pid and not cut_off:
            await_settled(process, lambda now: now["ratchet_applied_usn"] >= changes)


def boot(machine: Machine) -> None:
    """After a power cut. It waits for no other machine."""
    for process in processes(machine, machine.plan.servers):
        process.start()


def rest(machine: Machine) -> None:
    """A fold rewrites the files that a snapshot holds, and a copy begins it again."""
    for process in ever_started(machine):
        if process.pid:
            await_settled(process, lambda now: now[UNFOLDED] < FEW_CHANGES)


def status(machine: Machine) -> None:
    free = shutil.disk_usage(machine.work).free / 1e9
    for process in ever_started(machine):
        metrics = process.metrics()
        state = "ready" if metrics.get("ratchet_ready") else "waits"
        figures = (
            f"{name}={metrics[key]:.0f}"
            for name, key in SHOWN_METRICS.items()
            if metrics.get(key)
        )
        state = state if process.pid else "down"
        print(process.server.name, state, *figures, f"free={free:.1f}G")
