"""One run: a lab, load, faults from the seed, and the final reads."""

import shutil
import sys
from argparse import Namespace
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
    host = Host(releases, directory, recorder, options.seed)
    began = datetime.fromtimestamp(recorder.began, timezone.utc).isoformat()
    host.note("began", "", 0.0, f"{began} {' '.join(sys.argv[1:])}")
    population.write(
        directory / "start.ldif", recorder, [*crowd.entries(), *tide.entries()]
    )
    words = [f"--servers={options.servers}", f"--sites={options.sites}"]
    words += [f"--ldif={directory / 'start.ldif'}"]
    words += [f"--base-port={options.base_port}"] if options.base_port else []
    settings = dict(s.split("=", 1) for s in ["journal-retention=3s", *options.set])
    words += [f"--set={key}={value}" for key, value in settings.items()]
    try:
        host.lab("up", *words)
        _under_load(options, host)
    except (Overdue, RuntimeError) as problem:
        print(problem, file=sys.stderr)
        status = host.command("status", "--lab", str(host.root))
        (directory / "status.txt").write_text(status.stdout + status.stderr)
    finally:
        host.command("lab", "down", str(host.root))
        shutil.rmtree(host.images, ignore_errors=True)
        recorder.close()


def _under_load(options: Namespace, host: Host) -> None:
    recorder = host.recorder
    password = (host.root / "admin-password").read_text()
    settler, load = Settler(host, password), Load(host, password, options)
    tides = tide.Tide(settler, password, options.tides)
    chaos = faults.Faults(host, settler, load, tides, options.seed)
    chaos.warm_up()
    usual = [name for name in faults.ALL if options.old or name != "odd-one-out"]
    names = (options.faults or usual) * options.rounds
    chaos.random.shuffle(names)
    with load.running():
        for name in names:
            print(f"{recorder.now():6.1f} s  {name}", file=sys.stderr)
            with host.event("fault", detail=name):
                faults.ALL[name](chaos)
            settler.barrier()
            chaos.intake.search(*host.urls)
            chaos.forget_snapshots()
        last = chaos.pick()
        snapshot = chaos.snapshot(last)
        for how in ("export", "backup"):
            chaos.copy(chaos.pick(), how)
    print(f"{recorder.now():6.1f} s  quiet-revert", file=sys.stderr)
    with host.event("fault", detail="quiet-revert"):
        chaos.revert(last, snapshot)
    entries = settler.final_replicas()
    tides.sound(*host.urls)
    chaos.intake.search(*host.urls, listing=True)
    settler.final_passwords(load.board.passwords)
    for worker in load.workers:
        if worker.client.control:
            settler.resume(worker.client)
    print(f"{recorder.now():6.1f} s  whole-restore", file=sys.stderr)
    with host.event("fault", detail="whole-restore"):
        copies.at_rest(host, settler, chaos.pick(), entries)
