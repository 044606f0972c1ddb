"""`ratchet maintain` runs a revert command that is slow on the first server, as when its
storage is busy. The job that runs it is ended with SIGTERM, as by `kill` or a
scheduler's time limit, and the operator runs the same line with --resume.

Expected: a command acts only on a drained server, and only on those of one wave at a
time.

Today: `maintain` exits and leaves its command running. --resume knows nothing of that:
it lets the server serve, drains it, runs the command a second time and goes on. The
first command then reverts a server that has clients, while the next wave is being
reverted too. In a site of three that is two servers at once, which the waves exist to
prevent. The control ends the whole process group, as Ctrl-C does. The time limit has
the same gap: "the command was stopped after N s" is said after one SIGTERM, with no
wait and no SIGKILL.

Cause: ShellCommand.run ends its child in a `finally`, which no signal reaches: there is
no shutdown hook. MaintenanceProgress notes only commands that have ended, so
MaintainCommand.walk cannot know of one that runs.
"""

import os
import signal
import time

from kit.base import FAULT, Stop, case, check, person, until, user
from kit.routine import Fleet, NORTH, PROGRAM

# The first call waits until another server's turn has come. Each call then notes that it acts.
COMMAND = """if mkdir first 2>/dev/null; then
  echo $RATCHET_HOST >first/host
  until [ -e turn ]; do sleep 0.1; done
  echo $RATCHET_HOST >late
elif [ $RATCHET_HOST != "$(cat first/host)" ] && [ ! -e turn ]; then
  echo $RATCHET_HOST >turn
  sleep 4
fi"""


@case
def main():
    with Fleet([person("ann")], north=NORTH) as fleet:
        fleet.found()
        line = [
            PROGRAM,
            "maintain",
            "--run",
            COMMAND,
            "--notice",
            1,
            "--wait",
            60,
            *fleet.options(),
        ]
        job = fleet.spawn(line)
        if not until((fleet.dir / "first/host").exists):
            raise Stop("maintain ran no command")
        time.sleep(0.5)
        job.terminate() if FAULT else os.killpg(job.pid, signal.SIGINT)
        os.waitid(
            os.P_PID, job.pid, os.WEXITED | os.WNOWAIT
        )  # so that what it leaves behind ends with the case
        again, late = fleet.spawn([*line, "--resume"]), fleet.dir / "late"
        until(
            lambda: again.poll() is not None or (late.exists() and late.read_text()),
            120,
        )
        if not check(
            not late.exists(),
            "the command of the run that was ended acted during another wave",
        ):
            first, second = (
                late.read_text().strip(),
                (fleet.dir / "turn").read_text().strip(),
            )
            state = (
                "signed people in"
                if fleet.signs_in(first, user("ann")) == 0
                else "was closed"
            )
            return f"the old command acted on {first} while that {state}, and while the new one acted on {second}"
        check(again.poll() == 0, "--resume failed")
        return "no command outlived its run"
