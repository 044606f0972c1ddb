"""Makes a lab, gives each server a load generator of its own, plays each fault, and cleans up.

The defaults need 14 cores and about three minutes. Times count from when the work was due.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

from harness.lab import Lab
from mates import faults, recording, report, usage

BUILD = Path(__file__).resolve().parents[2] / "build"

# After a long fault the victim catches up, and counts as starved for 10 s more.
RECOVERY_SECONDS = 14


@dataclass(frozen=True)
class Step:
    name: str
    kind: str
    lasts: float
    victim: str | None
    seconds: range


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "bench/mate-faults",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    option = parser.add_argument
    option("--release", type=Path, default=BUILD, help="the servers' build folder")
    option("--servers", type=int, default=5, help="in all")
    option("--sites", type=int, default=1, help="only the first site's clients count")
    option("--cpus", default="0-1/2-3/4-5/6-7/8-9", help="the servers', in turn")
    option("--load-cpus", default="10-13", help="the generators'")
    option("--entries", type=int, default=200_000, help="in the hospital")
    option(
        "--writes", default="3000", help="a second in all, or a list with each server's"
    )
    option(
        "--reads",
        default="625",
        help="a second on each server, and one more for each write",
    )
    option("--sessions", default="128", help="on each server")
    option("--uniform", action="store_true", help="choose keys evenly")
    option("--warm-up", type=int, default=60, help="seconds")
    option(
        "--faults",
        default="none,pause30@2,pause150@2,pause150@0,pause150@4,pause5000@2,starve5000@2,kill@2",
        help="each is none, pauseMILLIS@N, starveMILLIS@N, kill@N or noisy@N, for the server sN",
    )
    option(
        "--window", type=int, default=5, help="the least seconds measured for a fault"
    )
    option("--rounds", type=int, default=1, help="how often the faults are played")
    option("--threads", action="store_true", help="print cores and wake-ups by thread")
    return parser.parse_args()


def plan(options: argparse.Namespace, begin: int) -> list[Step]:
    steps = []
    for name in options.faults.split(",") * options.rounds:
        found = re.fullmatch(r"none|(pause|starve|kill|noisy)(\d*)@(\d+)", name)
        if not found or int(found[3] or 0) >= options.servers:
            sys.exit(f"{name} is no fault of these servers: see --help")
        kind, lasts = found[1] or "none", int(found[2] or 0) / 1000
        end = begin + 1 + max(options.window, int(lasts) + 2)
        steps.append(
            Step(name, kind, lasts, found[3] and f"s{found[3]}", range(begin + 1, end))
        )
        begin = end + (
            RECOVERY_SECONDS if kind in ("kill", "noisy") or lasts > 1 else 0
        )
    return steps


def start_load(
    options: argparse.Namespace, lab: Lab, number: int, start: int, end: int
) -> subprocess.Popen[bytes]:
    rates = options.writes.split(",")
    writes = rates[number] if len(rates) > 1 else float(rates[0]) / options.servers
    words = [
        "taskset",
        "-c",
        options.load_cpus,
        BUILD / "bin/ratchet",
        "bench",
        "shift",
    ]
    words += [
        "--lab",
        lab.root,
        "--url",
        lab.urls[f"s{number}"],
        "--starttls",
        "--threads",
        1,
    ]
    words += ["--entries", options.entries, "--shard", f"{number}/{options.servers}"]
    words += [
        "--writes",
        writes,
        "--reads",
        options.reads,
        "--sessions",
        options.sessions,
    ]
    words += ["--start-at", start, "--warm-up", options.warm_up, "--timeout", 7]
    words += [
        "--seconds",
        end + 1 - start - options.warm_up,
        "--out",
        lab.root / f"s{number}.rec",
    ]
    words += ["--uniform"] * options.uniform
    steady = {
        "RATCHET_JAVA_OPTS": "-Xms512m -Xmx512m -XX:+AlwaysPreTouch -XX:TieredStopAtLevel=1"
    }
    return subprocess.Popen(
        [str(word) for word in words],
        env=os.environ | steady,
        stdout=subprocess.DEVNULL,
    )


def play(step: Step, lab: Lab, counted: list[str]) -> report.Turn:
    healthy = [server for server in counted if server != step.victim]
    faults.sleep_until(step.seconds.start - 0.5)
    before = usage.of(lab, healthy)
    if step.victim:
        pid = lab.pid(step.victim)
        if step.kind == "noisy":
            pids = [lab.pid(server) for server in lab.urls]
            faults.make_noise(pids, pid, step.seconds.stop - time.time())
        else:
            # Renewals keep a beat, which the faults must not share.
            faults.sleep_until(
                step.seconds.start + 0.3 + step.seconds.start * 0.0137 % 0.05
            )
            if step.kind == "kill":
                os.kill(pid, signal.SIGKILL)
            else:
                (faults.stall if step.kind == "pause" else faults.starve)(
                    pid, step.lasts
                )
    faults.sleep_until(step.seconds.stop - 0.5)
    spent = usage.of(lab, healthy) - before
    if step.victim and step.kind == "kill":
        faults.sleep_until(step.seconds.stop)
        lab.lab("start", step.victim)
    return report.Turn(
        step.name, step.seconds, healthy, [step.victim] if step.victim else [], spent
    )


def measure(options: argparse.Namespace, work: Path, cleanup: ExitStack) -> None:
    plan(options, 0)
    lab = Lab(work / "lab", options.release.resolve() / "bin/ratchet")
    names = [f"s{number}" for number in range(options.servers)]
    ldif = str(work / "hospital.ldif")
    lab.must("bench", "generate", "--entries", str(options.entries), "--out", ldif)
    cleanup.callback(lab.command, "lab", "kill", str(lab.root), *names)
    shape = ["--servers", str(options.servers), "--sites", str(options.sites)]
    settings = ["--set", "cache-size=512M", "--set", "password-checks=local"]
    lab.lab("up", *shape, *settings, "--cpus", options.cpus, "--ldif", ldif)

    start = int(time.time()) + 3
    steps = plan(options, start + options.warm_up)
    loads = []
    for number in range(options.servers):
        loads.append(start_load(options, lab, number, start, steps[-1].seconds.stop))
        cleanup.callback(loads[-1].kill)
    # The first page of metrics loads code, which is not to be timed.
    usage.of(lab, names)
    turns = []
    for step in steps:
        if any(load.poll() is not None for load in loads):
            sys.exit("a load generator has ended")
        turns.append(play(step, lab, names[:: options.sites]))
    for load in loads:
        load.wait(60)
    recordings = {name: recording.read(lab.root / f"{name}.rec") for name in names}
    report.show(turns, recordings, options.threads)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.environ["RATCHET_JAVA_OPTS"] = "-Xms1g -Xmx2g " + os.environ.get(
        "RATCHET_JAVA_OPTS", ""
    )
    with TemporaryDirectory(prefix="mate-faults-") as folder, ExitStack() as stack:
        measure(parse(), Path(folder), stack)
