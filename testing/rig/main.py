"""Runs one trial, and leaves no process or cgroup behind."""

import signal
import sys
from collections.abc import Callable
from contextlib import closing

from rig import founding
from rig.check_caps import check_caps
from rig.clones import clones
from rig.heal import heal
from rig.host import Processes
from rig.link import Link
from rig.options import parse
from rig.revert import revert
from rig.servers import Servers

TRIALS: dict[str, Callable[[Servers], list[float]]] = {
    "revert": revert,
    "heal": heal,
    "clones": clones,
}


def main() -> None:
    options = parse()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    founding.claim(options.work)
    with closing(Processes()) as processes:
        link = Link(processes, options.link, options.round_trip_ms)
        if options.trial == "check-caps":
            check_caps(options, link)
            return
        founding.copy_program(options)
        with closing(Servers(options, processes, link)) as servers:
            seconds = TRIALS[options.trial](servers)
        print("seconds:", sorted(seconds))


if __name__ == "__main__":
    main()
