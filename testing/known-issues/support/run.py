"""Runs the scripts that show the open bugs. Each is expected to fail."""

import argparse
import collections
import concurrent.futures
import os
import queue
import subprocess
import sys
import time
from pathlib import Path

SUPPORT = Path(__file__).resolve().parent
TOP = SUPPORT.parent
CORES_A_SCRIPT = 3
MEMORY_A_SCRIPT = 6 << 30
LIMIT_SECONDS = 600
SHOWN, MISSED, UNTRIED = "failed as expected", "DID NOT SHOW", "COULD NOT BE TRIED"
OWN_NETWORK = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]


def core_shares() -> list[list[int]]:
    """The cores of each script that can run at once."""
    cores = sorted(os.sched_getaffinity(0))
    memory = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES")
    count = max(1, min(len(cores) // CORES_A_SCRIPT, memory // MEMORY_A_SCRIPT))
    return [cores[number::count] for number in range(count)]


def run(script: Path, cores: list[int]) -> tuple[str, str]:
    """(its outcome, all that it printed)."""
    child = subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, cores)), *OWN_NETWORK]
        + [sys.executable, "-B", str(script)],
        env={**os.environ, "PYTHONPATH": f"{SUPPORT}:{TOP.parent}"},
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
    )
    try:
        text = child.communicate(timeout=LIMIT_SECONDS)[0]
    except subprocess.TimeoutExpired:
        child.terminate()  # It then stops its lab.
        text = child.communicate()[0]
    verdict = last_line(text).partition(" ")[0]
    return {"FAIL": SHOWN, "ok": MISSED}.get(verdict, UNTRIED), text


def last_line(text: str) -> str:
    return (text.splitlines() or [""])[-1]


def is_expected(script: Path, outcome: str) -> bool:
    if os.environ.get("CASE_CONTROL"):
        return outcome == MISSED
    forces_its_bug = script.parent in (TOP, TOP / "slow")
    return outcome == SHOWN or (outcome == MISSED and not forces_its_bug)


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="testing/known-issues/run", description=__doc__
    )
    parser.add_argument("names", nargs="*", help="only these, with all their output")
    parser.add_argument("--slow", action="store_true", help="the slow ones instead")
    options = parser.parse_args()
    names = [Path(name).stem for name in options.names]
    known = {
        script.stem: script
        for script in sorted([*TOP.glob("*.py"), *TOP.glob("*/*.py")])
        if script.parent != SUPPORT
    }
    quick = [script.stem for script in known.values() if script.parent == TOP]
    quick += (TOP / "quick.txt").read_text().split()
    if missing := [name for name in names + quick if name not in known]:
        parser.error("there is no script " + ", ".join(missing))
    slow = [name for name in known if name not in quick]
    scripts = [known[name] for name in names or (slow if options.slow else quick)]
    shares = core_shares()
    if os.geteuid():
        print(f"SKIPPED {len(scripts)} known issues: they need root.")
        return 0
    subprocess.run(["./ratchet", "--version"], check=True, stdout=subprocess.DEVNULL)
    free: queue.Queue[list[int]] = queue.Queue()
    for cores in shares:
        free.put(cores)

    def report(script: Path) -> str:
        cores, began = free.get(), time.monotonic()
        outcome, text = run(script, cores)
        free.put(cores)
        detail = text if names or outcome != SHOWN else last_line(text)
        seconds = time.monotonic() - began
        print(
            f"{script.stem}: {outcome}, {seconds:.0f} s. {detail}\n", end="", flush=True
        )
        return outcome

    with concurrent.futures.ThreadPoolExecutor(len(shares)) as pool:
        outcomes = list(pool.map(report, scripts))
    counts = collections.Counter(outcomes)
    print("Known issues: " + ", ".join(f"{n} {what}" for what, n in counts.items()))
    return int(not all(map(is_expected, scripts, outcomes)))


if __name__ == "__main__":
    sys.exit(main())
