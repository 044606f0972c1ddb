"""Runs one step on one machine."""

import fcntl
import sys
from argparse import Namespace

from trial import founding
from trial.act import Act, Load
from trial.faults import Fault
from trial.image import copy_image
from trial.kit import Kit
from trial.machine import Machine
from trial.options import parse
from trial.plan import Plan
from trial.records import check, compare


def run_step(machine: Machine, options: Namespace) -> bool:
    if options.step == "prepare":
        founding.prepare(machine)
    elif options.step == "up":
        founding.up(machine, options.patience)
    elif options.step == "backlog":
        server = machine.plan.select(options.server)[0]
        founding.backlog(machine, server, options.changes, options.uniform)
    elif options.step in ("status", "wait"):
        founding.status(machine)
    elif options.step == "copy":
        copy_image(machine, machine.plan.select(options.server)[0], options.patience)
    elif options.step == "boot":
        founding.boot(machine)
    elif options.step == "rest":
        founding.rest(machine)
    elif options.step == "compare":
        return compare(machine, machine.plan.select(options.targets), options.patience)
    elif options.step == "check":
        return check(machine, machine.plan.select(options.targets))
    elif options.step == "load":
        load = Load(
            options.seconds,
            options.warm_up,
            options.writes,
            dict(options.writes_at),
            options.reads,
            options.sessions,
            options.heap,
            options.uniform,
        )
        return Act(machine, options.faults, load, options.patience).play()
    else:
        return Act(
            machine, [Fault(0, options.step, options.targets)], None, options.patience
        ).play()
    return True


def main() -> None:
    options = parse()
    kit = Kit(options.kit)
    if options.step == "plan":
        clients = [n for site in options.sites for n in site.client_machines]
        kit.pack(
            Plan(
                options.hosts,
                options.sites,
                options.entries,
                options.set,
                options.java_opts,
                options.server_cores,
                clients[0] if options.reporter is None else options.reporter,
                dict(options.clones),
            ),
            options.checkout,
            options.servers_from,
        )
        return
    if not kit.plan_file.exists():
        sys.exit(f"{options.kit} is no kit; run `plan`, and copy its folder here")
    machine = Machine(
        kit, options.machine, options.work, options.out, options.spare, options.without
    )
    if machine.number not in machine.company:
        return
    with (machine.work / "steps.lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX if options.step == "wait" else fcntl.LOCK_SH)
        sys.exit(0 if run_step(machine, options) else 1)


if __name__ == "__main__":
    main()
