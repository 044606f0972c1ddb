"""The command line."""

import argparse
import os
from dataclasses import dataclass
from pathlib import Path

from harness.lab import LAUNCHER

TRIALS = """revert: seconds from the start of a reverted server to its first saved add.
heal: seconds from the end of a WAN cut until a serving site shows the other's backlog.
clones: seconds until a reverted server and its clones, each on its own link, all save an add.
check-caps: shows that each cap binds."""


@dataclass(frozen=True)
class Options:
    trial: str
    work: Path
    checkout: Path
    jdk: Path
    entries: int
    backlog: int
    own_backlog: int
    clones: int
    mates: int
    sick: bool
    live: int
    zipf: bool
    realistic: bool
    runs: int
    again: bool
    writes: int
    source_writes: int
    reads: int
    quiet: int
    settle: int
    load_seconds: int
    after: int
    no_scan: bool
    cpus: list[str]
    link: str
    round_trip_ms: int
    disk_mib: int
    memory_gib: int
    java_opts: str


def path(text: str) -> Path:
    return Path(text).resolve()


def cpu_lists(text: str) -> list[str]:
    lists = text.split("/")
    if len(lists) not in (4, 5):
        raise argparse.ArgumentTypeError("give four or five lists, with / between them")
    return lists


def parse() -> Options:
    parser = argparse.ArgumentParser(
        "testing/rig/run",
        description=TRIALS,
        epilog="It needs root, cgroup v1, tc, and about 1 kB of disk an entry.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    jdk = os.environ.get("JAVA_HOME")
    add("trial", choices=("revert", "heal", "clones", "check-caps"))
    add("--work", type=path, required=True, help="a folder on the disk to cap")
    add("--checkout", type=path, default=LAUNCHER.parent, help="a built checkout")
    add("--jdk", type=path, default=jdk, required=not jdk, help="Java 25's home")
    add("--entries", type=int, default=1_000_000, help="in the hospital")
    behind = parser.add_mutually_exclusive_group().add_argument
    behind("--backlog", type=int, default=0, help="generated changes")
    behind("--live", type=int, default=0, help="seconds of clients' writes to revert")
    add("--own-backlog", type=int, default=0, help="changes of the healing site")
    add("--clones", type=int, default=7, help="they share the victim's cores")
    add("--mates", type=int, default=1, help="of the victim, in a heal")
    add("--sick", action="store_true", help="slow one mate, and kill another")
    add("--zipf", action="store_true", help="uneven keys")
    add("--realistic", action="store_true", help="irregular data from 320 origins")
    add("--runs", type=int, default=3, help="a heal makes a new backlog for each")
    add("--again", action="store_true", help="revert to the last snapshot again")
    add("--writes", type=int, default=3000, help="a second")
    add("--source-writes", type=int, default=0, help="a second, during a heal")
    add("--reads", type=int, default=5000, help="a second")
    add(
        "--quiet",
        type=int,
        default=35,
        help="seconds for which a source must have had no upkeep after the backlog;"
        " with 0 the sources are still merging and folding",
    )
    add("--settle", type=int, default=10, help="seconds of load before the fault")
    add("--load-seconds", type=int, default=30, help="and after it")
    add("--after", type=int, default=0, help="then seconds of reads on the victim")
    add("--no-scan", action="store_true", help="skip the last check of every entry")
    add(
        "--cpus",
        type=cpu_lists,
        default="0-3/4-6/7-9/10-11",
        help="of the victim, two sources, the load and, in a heal, the victim's mates",
    )
    add("--link", default="1gbit", help="the rate each way, as tc writes it")
    add("--round-trip-ms", type=int, default=0, help="of the link")
    add("--disk-mib", type=int, default=250, help="the victim's, a second each way")
    add("--memory-gib", type=int, default=8, help="the victim's, with its page cache")
    add("--java-opts", default="-Xmx3g", help="the victim's")
    options = Options(**vars(parser.parse_args()))
    if options.trial == "heal" and (options.live or options.again):
        parser.error("--live and --again are only for a revert")
    if options.trial == "clones" and (options.live or not 0 < options.clones < 250):
        parser.error("give 1 to 249 --clones, and a --backlog in place of --live")
    if options.own_backlog and (options.trial != "heal" or options.realistic):
        parser.error("--own-backlog is only for a heal, and not with --realistic")
    if not 1 + 3 * options.sick <= options.mates < 250:
        parser.error("give 1 to 249 --mates, and 4 or more with --sick")
    return options
