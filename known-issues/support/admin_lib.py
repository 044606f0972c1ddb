"""What the cases about the operator's commands share.
"""

import shutil
from lib import Stop, ratchet

SMALL = {"heap": "512m", "settings": ["cache-size=128M"]}


def must(result):
    """The text of a command that has to succeed."""
    if result[0]:
        raise Stop(result[1])
    return result[1]


def own_credentials(lab):
    """Gives each server a credentials directory of its own, as on separate hosts."""
    lab("stop", *lab.ports)
    for name in lab.ports:
        shutil.copytree(lab.dir / "credentials", lab.dir / name / "credentials")
        conf = lab.dir / name / "ratchet.conf"
        conf.write_text(conf.read_text().replace("../credentials", "credentials"))
    lab("start", *lab.ports)
    must(on_host(lab, "s0", "status", "--check", "--wait", 60))


def on_host(lab, name, *arguments):
    """Runs a command as on that server's host."""
    return ratchet(*arguments, "--config", lab.dir / name / "ratchet.conf", heap="256m")
