"""One run: a lab, load, faults from the seed, and the final reads."""

import shutil
import sys
from argparse import Namespace
from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path

import copies
import crowd
import faults
import population
import tide
from host import Host
from load import Load
from record import Recorder
from settle import Overdue, Settler


def play(options: Namespace, directory: Path) -> None:
    recorder = Recorder(directory / "record.jsonl")
    releases = [path.absolute() for path in (options.ratchet, options.old) if path]
    host = Host(releases, directory, recorder)
    began = datetime.fromtimestamp(recorder.began, timezone.utc).isoformat()
    host.note("began", "", 0.0, f"{began} {' '.join(sys.argv[1:])}")
    population.write(
        directory / "start.ldif", recorder, [*crowd.entries(), *tide.entries()]
    )
    if host.mixed:
        host.note("mixed", "", 0.0)
    words = [f"--servers={options.servers}", f"--sites={options.sites}"]
    words += [f"--ldif={directory / 'start.ldif'}"]
    words += [f"--base-port={options.base_port}"] if options.base_port else []
    settings = dict(s.split("=", 1) for s in ["journal-retention=3s", *options.set])
    words += [f"--set={key}={value}" for key, value in settings.items()]
    try:
        host.lab("up", *words)
        host.old = set(map(host.site, host.urls)) if host.mixed else set()
        _under_load(options, host)
    except (Overdue, RuntimeError) as problem:
        print(problem, file=sys.stderr)
        status = host.operate("status")
        (directory / "status.txt").write_text(status.stdout + status.stderr)
    finally:
        host.command("lab", "down", str(host.root))
        shutil.rmtree(host.images, ignore_errors=True)
        host.note_absent()
        recorder.close()


def _under_load(options: Namespace, host: Host) -> None:
    recorder = host.recorder
    password = host.password()
    settler, load = Settler(host, password, options.bound), Load(
        host, password, options
    )
    tides = tide.Tide(settler, password, options.tides)
    chaos = faults.Faults(host, settler, load, tides, options.seed)
    chaos.warm_up()
    names = (options.faults or list(faults.ALL)) * options.rounds
    later = [name for name in names if name in faults.LATER]
    names = [name for name in names if name not in later]
    chaos.random.shuffle(names)
    names += later
    part, parts = options.part
    names = names[part - 1 :: parts]
    with load.running():
        if host.mixed:
            _upgrade(chaos, names[::2])
            names = names[1::2] if options.sites > 1 else names
        for name in names:
            _strike(chaos, name, faults.ALL[name])
        last = chaos.pick()
        snapshot = chaos.snapshot(last)
        # Each of the copier's own turns may have fallen into a fault.
        for how in "export", "backup":
            chaos.copy(chaos.pick(), how)
    print(f"{recorder.now():6.1f} s  quiet-revert", file=sys.stderr)
    with host.event("fault", detail="quiet-revert"):
        chaos.revert(last, snapshot)
    settler.final_replicas()
    tides.sound(*host.urls)
    chaos.intake.search(*host.urls, listing=True)
    settler.final_passwords(load.board.passwords)
    for worker in load.workers:
        if worker.client.control:
            settler.resume(worker.client)
    if options.short:
        return
    print(f"{recorder.now():6.1f} s  whole-restore", file=sys.stderr)
    with host.event("fault", detail="whole-restore"):
        copies.at_rest(host, settler, chaos.pick())
    print(f"{recorder.now():6.1f} s  restore-from-archive", file=sys.stderr)
    with host.event("fault", detail="restore-from-archive"):
        chaos.archive_at_rest()


def _strike(
    chaos: faults.Faults, name: str, fault: Callable[[faults.Faults], None]
) -> None:
    print(f"{chaos.host.recorder.now():6.1f} s  {name}", file=sys.stderr)
    with chaos.host.event("fault", detail=name):
        fault(chaos)
    chaos.settler.barrier()
    chaos.intake.search(*chaos.host.urls)
    chaos.forget_snapshots()


def _upgrade(chaos: faults.Faults, names: list[str]) -> None:
    """A site at a time, with a share of the faults between any two."""
    host = chaos.host
    first, *later = chaos.random.sample(sorted(host.old), len(host.old))
    chaos.upgrade(first)
    _strike(chaos, "old-release-back", faults.Faults.old_release_back)
    for turn, site in enumerate(later):
        for name in names[turn :: len(later)]:
            _strike(chaos, name, faults.ALL[name])
        chaos.upgrade(site)
    moved = lambda: any("now uses format" in host.log(server) for server in host.urls)
    chaos.settler.wait_for("", "move to the new format", moved)
    chaos.settler.barrier()
    host.note("upgraded", "", host.recorder.now())
    host.mixed = False
