"""Checks Ratchet's promises from outside, while real servers fail under load."""

import argparse
import gc
import os
import shutil
import sys
import tempfile
from collections import Counter
from pathlib import Path

import checks
import doctor
import faults
import record
from harness.lab import LAUNCHER
from play import play

SHOWN_FINDINGS = 5
# None of these faults relies on how fast the host is.
SHORT = {
    "faults": ["site-revert", "freeze", "flip-in-entry"],
    "servers": 4,
    "clients": 6,
    "rate": 200,
    "bound": 60 if len(os.sched_getaffinity(0)) >= 8 else 600,
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="testing/audit/run", description=__doc__)
    add = parser.add_argument
    add("--short", action="store_true", help="a short run, fit for a slow host")
    add("--bound", type=float, default=60, help="seconds to recover from a fault (60)")
    add("--seed", type=int, default=1, help="for faults and load (1)")
    add("--servers", type=int, default=6, help="before clones (6)")
    add("--sites", type=int, default=2, help="(2)")
    add("--clients", type=int, default=24, help="half carry the session control (24)")
    add("--rate", type=int, default=1000, help="most requests a second (1000)")
    add("--rounds", type=int, default=1, help="turns of each fault (1)")
    add("--tides", type=int, default=1, help="a backlog's size, in 89,000 changes (1)")
    names = list(faults.ALL)
    add("--faults", nargs="+", choices=names, metavar="NAME", help=", ".join(names))
    add(
        "--part",
        type=int,
        nargs=2,
        default=[1, 1],
        metavar=("K", "N"),
        help="of the faults",
    )
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as in lab up")
    add("--base-port", type=int, help="as in lab up")
    add("--dir", type=Path, help="a new directory that keeps the record and the logs")
    add("--judge", type=Path, metavar="RECORD", help="only judge an earlier record")
    add("--ratchet", type=Path, default=LAUNCHER, help="the program under test")
    add("--old", type=Path, help="an earlier release's program, for a mixed cluster")
    if parser.parse_args().short:
        parser.set_defaults(**SHORT)
    options = parser.parse_args()
    if options.dir and options.dir.exists():
        parser.error(f"{options.dir} exists")
    return options


def report(path: Path, forge: bool) -> bool:
    gc.disable()  # Millions of objects and no garbage: collecting doubles the time.
    run = record.load(path)
    sent = [op for op in run.ops if op.server]
    codes = Counter("none" if op.code is None else str(op.code) for op in sent)
    print(f"{len(sent):,} requests; answers: {dict(codes.most_common())}")
    bulk = sum(op.seen["changes"] for op in run.ops if op.kind == "tide")
    hits = Counter(event.detail for event in run.events_of("hit"))
    print(
        f"{bulk:,} more changes in tides; {len(run.events_of('fault'))} faults, with"
        f" {len(run.events_of('lost', 'undetected'))} replaced disks or tokens;"
        f" stages that a fault was seen to hit: {dict(hits)}"
    )
    held = True
    for promise, verdicts in checks.judge(run).items():
        broken = any(verdict.findings for verdict in verdicts.values())
        tried = any(verdict.judged for verdict in verdicts.values())
        held &= tried and not broken
        print(f"{promise}: {'BROKEN' if broken else 'held' if tried else 'not tried'}")
        for name, verdict in verdicts.items():
            count = f"{len(verdict.findings):,} of {verdict.judged:,} broken"
            print(f"  {name}: {count if verdict.judged else 'nothing to judge'}")
            for problem, lines in verdict.findings[:SHOWN_FINDINGS]:
                print(f"    {problem}; lines {' '.join(map(str, lines))}")
    if not held or not forge:
        return held
    blind = doctor.unnoticed(run)
    print(
        f"Forgeries that went unnoticed: {', '.join(blind)}"
        if blind
        else f"Each of {len(doctor.FORGERIES)} forgeries of this record was caught."
    )
    return not blind


def main() -> int:
    options = parse()
    if options.judge:
        return 0 if report(options.judge, not options.short) else 1
    directory = (
        options.dir or Path(tempfile.mkdtemp(prefix="ratchet-audit-"))
    ).resolve()
    directory.mkdir(parents=True, exist_ok=True)
    print(f"Seed {options.seed}, in {directory}", file=sys.stderr)
    play(options, directory)
    held = report(directory / "record.jsonl", not options.short)
    if held and not options.dir:
        shutil.rmtree(directory)
    else:
        print(f"The record is {directory}/record.jsonl; logs are {directory}/lab/*/log")
    return 0 if held else 1


if __name__ == "__main__":
    sys.exit(main())
