"""`ratchet maintain` is still at work, because its command is slow on the first server.
The next shift, or the scheduler, runs the same line in the same directory. That says
"ratchet-maintain.progress is from a run that has not ended. Give --resume", and they
do.

Expected: it refuses while the first run lives.

Today: it lets the first run's server serve again while that run's command is still
acting on it, runs the command there a second time, and goes on to the next wave. So two
servers of a site of three are worked on at once, and one of them has clients. The
control ends the first run, with its command, beforehand.

Cause: MaintenanceProgress takes no lock on its file, and so cannot tell a live run from
one that stopped. MaintainCommand.walk begins by ending every drain.
"""

import os
import signal

from kit.base import FAULT, Stop, case, check, person, until, user
from kit.routine import Fleet, NORTH, PROGRAM

# The first call lasts until the case ends. Each later one notes its server.
COMMAND = "if mkdir first 2>/dev/null; then echo $RATCHET_HOST >first/host; sleep 600; else echo $RATCHET_HOST >>later; fi"


@case
def main():
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found()
        line = ["maintain", "--run", COMMAND, "--notice", 1]
        job = fleet.spawn([PROGRAM, *line, *fleet.options()])
        if not until((fleet.dir / "first/host").exists):
            raise Stop("maintain ran no command")
        if not FAULT:
            os.killpg(job.pid, signal.SIGINT)
            job.wait(60)
        code, text = fleet(*line, "--resume")
        first = (fleet.dir / "first/host").read_text().strip()
        others = (
            (fleet.dir / "later").read_text().split()
            if (fleet.dir / "later").exists()
            else []
        )
        serves = fleet.signs_in(first, user("ann")) == 0
        if job.poll() is None:
            check(not others and not serves, "a second run went on beside the first")
        else:
            check(not code, "a run that had stopped could not be resumed")
        return f"--resume exits {code}, and ran for {', '.join(others) or 'none'}; {first} {'serves' if serves else 'is closed'}, and the first run {'goes on' if job.poll() is None else 'has ended'}"
