"""What the cases about reverts, restores and repairs share."""

import shutil
import subprocess

from kit.base import ADMIN, Stop, ratchet, temp, until
from kit.sites import address


def names(lab, addresses):
    return [
        name for name in lab.ports for one in addresses if one == address(lab, name)
    ]


def advice(lab):
    """The lines below the table of `ratchet status`."""
    return " ".join(lab.command("status")[1].partition("\n\n")[2].split())


def saves(lab, name, request, seconds=15):
    """Whether that server acknowledges the write within that time."""

    def once():
        client = lab.client(name, ADMIN, lab.password, timeout=8)
        code = client.do(request).code
        client.close()
        return code == 0

    return until(once, seconds, 0.3)


def done(result):
    """The text of a command that has to succeed."""
    if result[0]:
        raise Stop(result[1])
    return result[1]


def backup(lab, name="s0"):
    done(lab.command("backup", file := temp() / "backup", "--server", name))
    return file


def empty(lab, *servers):
    for name in servers:
        shutil.rmtree(lab.dir / name / "data", ignore_errors=True)


def restore_whole(lab, name, file):
    empty(lab, name)
    config = lab.dir / name / "ratchet.conf"
    done(ratchet("restore", file, "--whole", "--config", config, heap="256m"))


def run(*command):
    subprocess.run(list(map(str, command)), check=True, stdout=subprocess.DEVNULL)
