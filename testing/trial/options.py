"""The command line."""

import re
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, ArgumentTypeError
from argparse import Namespace
from pathlib import Path

from trial.faults import VERBS, Fault
from trial.plan import EVERYONE, MOST_SERVERS, Site

RANGES = r"\d+(?:-\d+)?(?:,\d+(?:-\d+)?)*"


def folder(text: str) -> Path:
    return Path(text).resolve()


def numbers(text: str | None) -> list[int]:
    ranges = re.findall(r"(\d+)-?(\d*)", text or "")
    ends = (sorted([int(first), int(last or first)]) for first, last in ranges)
    return [number for low, high in ends for number in range(low, high + 1)]


def site(text: str) -> Site:
    found = re.fullmatch(rf"(\w+):([1-9]\d*):({RANGES})(?::({RANGES}))?", text)
    if not found:
        raise ArgumentTypeError(f"write '{text}' like north:23:0-22:23")
    return Site(found[1], int(found[2]), numbers(found[3]), numbers(found[4]))


def fault(text: str) -> Fault:
    found = re.fullmatch(rf"(\d+):({'|'.join(VERBS)}):(.+)", text)
    if not found:
        raise ArgumentTypeError(f"write '{text}' like 30:revert:north-2")
    return Fault(int(found[1]), found[2], found[3])


def clones(text: str) -> tuple[str, list[int]]:
    found = re.fullmatch(rf"([\w-]+):({RANGES})", text)
    if not found:
        raise ArgumentTypeError(f"write '{text}' like north-2:40-69")
    return found[1], numbers(found[2])


def setting(text: str) -> str:
    if "=" not in text:
        raise ArgumentTypeError(f"write '{text}' like cache-size=3G")
    return text


def rate(text: str) -> tuple[str, float]:
    found = re.fullmatch(r"(\w+)=(\d+)", text)
    if not found:
        raise ArgumentTypeError(f"write '{text}' like north=215")
    return found[1], float(found[2])


def plan_options(step: ArgumentParser) -> None:
    add = step.add_argument
    add("--hosts", required=True, help="a machine's host name, with {} for its number")
    add("sites", nargs="+", type=site, metavar="SITE:SERVERS:MACHINES[:CLIENTS]")
    add("--entries", type=int, default=1_000_000, help="in the hospital")
    add("--set", type=setting, action="append", default=[], help="a server's setting")
    add("--java-opts", default="-Xmx3g", help="for the servers")
    add("--server-cores", type=int, help="pin each server and clone to so many")
    add("--reporter", type=int, help="a machine; else the first with clients")
    add("--clones", type=clones, action="append", default=[], metavar="SERVER:MACHINES")
    add("--checkout", type=folder, default=Path(__file__).resolve().parents[2])
    add("--servers-from", type=folder, help="another built checkout, for the servers")


def load_options(step: ArgumentParser) -> None:
    add = step.add_argument
    add("faults", nargs="*", type=fault, metavar="SECOND:FAULT:TARGETS")
    add("--seconds", type=int, default=60, help="after the warm-up")
    add("--warm-up", type=int, default=30, help="checked, but not timed")
    add("--writes", type=float, default=3000, help="a second, shared by the sites")
    add("--writes-at", type=rate, action="append", default=[], metavar="SITE=WRITES")
    add("--reads", type=float, default=625, help="a second, for each server")
    add("--sessions", type=int, default=24, help="that read, for each server")
    add("--heap", default="2g", help="of each process of clients")
    add("--uniform", action="store_true", help="not by Zipf's law")


def parse() -> Namespace:
    parser = ArgumentParser(
        "testing/trial/run", description="A trial on many machines."
    )
    add = parser.add_argument
    add("--kit", type=folder, required=True, help="the folder that `plan` fills")
    add("--machine", type=int, help="this machine's number")
    add("--work", type=folder, help="a folder for this machine's servers")
    add("--out", type=folder, help="where each step leaves its folder")
    add("--spare", type=folder, help="another file system, for snapshots and clones")
    add("--patience", type=int, default=90, help="seconds to wait for other machines")
    add("--without", type=numbers, default=[], help="machines that skip this step")
    steps = parser.add_subparsers(dest="step", required=True, metavar="STEP")

    def step(name: str, text: str) -> ArgumentParser:
        style = ArgumentDefaultsHelpFormatter
        return steps.add_parser(
            name, help=text, description=text, formatter_class=style
        )

    plan_options(step("plan", "On your own machine: fill the kit."))
    step("prepare", "Generate and import the hospital on the first server's machine.")
    step("up", "Hand out the secret, start new servers, and wait until all serve.")
    backlog = step("backlog", "Put hours of changes into one server's journal.")
    backlog.add_argument("server")
    backlog.add_argument("--changes", type=int, default=43_200_000, help="how many")
    backlog.add_argument("--uniform", action="store_true", help="not by Zipf's law")
    load_options(step("load", "Play a shift change through faults, and report."))
    for verb, text in VERBS.items():
        step(verb, text).add_argument(
            "targets", help="sites or servers, with wildcards"
        )
    copy = step("copy", "Copy a server's snapshot to the machines of its clones.")
    copy.add_argument("server")
    step("boot", "Start this machine's servers by itself, as after a power cut.")
    step("rest", "Wait until this machine's servers have folded their layers.")
    step("compare", "Compare running replicas by their digests.").add_argument(
        "targets", nargs="?", default=EVERYONE, help="sites or servers"
    )
    step("check", "On the reporter: judge all answers so far.").add_argument(
        "targets", nargs="?", default=EVERYONE, help="the servers that are left"
    )
    step("status", "Print a line for each server of this machine.")
    step("wait", "Wait for the steps that run in the background on this machine.")

    options = parser.parse_args()
    if options.step != "plan":
        if None in (options.machine, options.work, options.out):
            parser.error("this step needs --machine, --work and --out")
    elif len({each.name for each in options.sites}) < len(options.sites):
        parser.error("two sites have one name")
    elif not any(each.client_machines for each in options.sites):
        parser.error("give at least one site a machine for clients")
    elif max(s.servers for s in options.sites) * len(options.sites) > MOST_SERVERS:
        parser.error(f"a site has at most {MOST_SERVERS // len(options.sites)} servers")
    return options
