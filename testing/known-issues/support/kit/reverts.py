"""What the cases about reverts share: a host that copies data directories and changes tokens by itself."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import uuid
from pathlib import Path

from kit.base import GROUPS, Lab, PORT, SET, Stop, ratchet, temp, until
from kit.restores import run


def lean_lab(servers, sites=1, entries=(), settings=(), heap="256m"):
    return Lab(
        servers,
        sites=sites,
        entries=entries,
        heap=heap,
        settings=["cache-size=32M", *settings],
    )


def data(lab, name):
    return lab.dir / name / "data"


def copy(source, target):
    run("cp", "-a", source, target)
    return target


def conf(lab, name):
    return lab.dir / name / "ratchet.conf"


def configure(lab, name, key, value):
    lines = [
        line
        for line in conf(lab, name).read_text().splitlines()
        if not line.startswith(key + " =")
    ]
    conf(lab, name).write_text(
        "\n".join(lines + [f"{key} = {value}"] * (value is not None)) + "\n"
    )


@contextlib.contextmanager
def paused(lab, name):
    if pid := lab.pid(name):
        os.kill(pid, signal.SIGSTOP)

        def stopped():
            with contextlib.suppress(OSError):
                return all(
                    re.search(r"\) [TZ]", (task / "stat").read_text())
                    for task in Path(f"/proc/{pid}/task").iterdir()
                )

        until(stopped, 20, 0.002)
    try:
        yield
    finally:
        if pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)


def snapshot(lab, name):
    """A copy of the data directory as of one instant."""
    with paused(lab, name):
        return copy(data(lab, name), temp() / "data")


def new_token(lab, name):
    (file := lab.dir / name / "generation.new").write_text(str(uuid.uuid4()))
    file.replace(lab.dir / name / "generation")


def put_back(lab, name, image):
    """Replaces the whole data directory of a dead or paused server, and changes its token."""
    shutil.rmtree(data(lab, name), ignore_errors=True)
    if image:
        copy(image, data(lab, name))
    new_token(lab, name)


def launch(lab, *servers):
    """Starts them without waiting."""
    for name in servers:
        folder = lab.dir / name
        with open(folder / "log", "a") as log:
            server = subprocess.Popen(
                ["./ratchet", "serve", "--config", folder / "ratchet.conf"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={
                    **os.environ,
                    "RATCHET_JAVA_OPTS": f"-Xmx{lab.heap} -XX:ActiveProcessorCount=2",
                },
                start_new_session=True,
            )
        (folder / "pid").write_text(str(server.pid))
        (folder / "started").write_text(
            f"{server.pid} "
            + Path(f"/proc/{server.pid}/stat")
            .read_text()
            .rpartition(") ")[2]
            .split()[19]
        )
    for name in servers:  # until the launcher has become Java
        command = Path(f"/proc/{(lab.dir / name / 'pid').read_text()}/cmdline")
        with contextlib.suppress(OSError):
            until(lambda: b"dev.ratchet.cli.Main" in command.read_bytes(), 20, 0.01)


def revert(lab, name, image):
    lab.kill(name)
    put_back(lab, name, image)
    launch(lab, name)


def machine_snapshot(lab, name):
    """The data directory and the credentials, as in a VM's snapshot. The lab needs --own-credentials."""
    with paused(lab, name):
        return copy(data(lab, name), temp() / "data"), copy(
            lab.dir / name / "credentials", temp() / "credentials"
        )


def put_machine_back(lab, name, image):
    lab.kill(name)
    shutil.rmtree(lab.dir / name / "credentials")
    copy(image[1], lab.dir / name / "credentials")
    put_back(lab, name, image[0])


def on(lab, name, *arguments):
    """Runs a command as on that server's host."""
    return ratchet(*arguments, "--config", conf(lab, name), heap="256m")


def clone(lab, name):
    """Clones s0, and waits until the clone saves a write. It stays out of lab.ports."""
    lab("snapshot", "s0", "image")
    lab("clone", "s0@image", name)
    lab.ports[name] = PORT + int(name[1:])
    lab.admin(name).must(SET(GROUPS, description=name))
    del lab.ports[name]


def discard_a_clone(lab, name):
    """Makes a clone of s0 and removes it, which rotates the cluster secret."""
    clone(lab, name)
    lab.kill(name)
    if not until(lambda: on(lab, "s0", "remove", name)[0] == 0, 40):
        raise Stop("the clone could not be removed")
