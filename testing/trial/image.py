"""Copies a server's snapshot to the machines of its clones.

They form a chain, and each passes on what it receives, so thirty take no longer than one.
"""

import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

from trial.machine import Machine
from trial.plan import Server
from trial.process import ServerProcess
from trial.wire import Door, knock, receive, send

PIECE_BYTES = 1 << 20


def copy_image(machine: Machine, source: Server, patience: int) -> None:
    holders = [source, *machine.plan.clones_of([source])]
    chain = [
        n for n in dict.fromkeys(s.machine for s in holders) if n in machine.company
    ]
    image = ServerProcess(machine, source).image
    first, last = machine.number == chain[0], machine.number == chain[-1]
    if first and not image.exists():
        sys.exit(f"{source.name} has no snapshot")
    if machine.number not in chain or (first and last):
        return
    with ExitStack() as links:
        if first:
            pieces = packed(image)
        else:
            door = Door(machine)
            with door.socket:
                door.socket.settimeout(patience)
                earlier = links.enter_context(door.admit(door.socket.accept()[0]))
            earlier.settimeout(patience)
            pieces = unpacked(iter(lambda: receive(earlier), b""), image)
        if last:
            for _ in pieces:
                pass
            return
        following = chain[chain.index(machine.number) + 1]
        later = links.enter_context(knock(machine, following, patience))
        for piece in pieces:
            send(later, piece)
        send(later, b"")
        later.recv(1)  # Until it hangs up, so that no reset overtakes the last piece.


def packed(image: Path) -> Iterator[bytes]:
    with subprocess.Popen(
        ["tar", "-C", image, "-c", "."], stdout=subprocess.PIPE
    ) as tar:
        assert tar.stdout
        while piece := tar.stdout.read(PIECE_BYTES):
            yield piece
    if tar.returncode:
        sys.exit(f"{image} could not be read")


def unpacked(pieces: Iterator[bytes], image: Path) -> Iterator[bytes]:
    """Passes the pieces through. The image is in its place only once it is whole."""
    staged = image.with_suffix(".next")
    for old in (image, staged):
        shutil.rmtree(old, ignore_errors=True)
    staged.mkdir(parents=True)
    with subprocess.Popen(["tar", "-C", staged, "-x"], stdin=subprocess.PIPE) as tar:
        assert tar.stdin
        for piece in pieces:
            yield piece
            tar.stdin.write(piece)
    if tar.returncode:
        sys.exit(f"{staged} could not be written")
    staged.rename(image)
