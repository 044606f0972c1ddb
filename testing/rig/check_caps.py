"""Shows that the disk, the memory, the link and the cores are capped."""

import os
import shutil
import socket
import threading
import time
from contextlib import closing

from rig import files
from rig.caps import Caps
from rig.host import must
from rig.link import NEAR, Link
from rig.options import Options

MIB = 512


def check_caps(options: Options, link: Link) -> None:
    def timed(what: str, mib: int, *words: object) -> None:
        with closing(Caps(options)) as caps:
            began = time.monotonic()
            must(*link.beyond, *caps.prefix(), *words)
            print(f"{what}: {mib / (time.monotonic() - began):.0f} MiB/s", caps.used())

    def send(server: socket.socket) -> None:
        with server.accept()[0] as client:
            client.sendall(bytes(MIB << 20))

    folder = options.work / "caps"
    folder.mkdir(exist_ok=True)
    dd = ["dd", "bs=1M", f"count={MIB}"]
    timed("write and sync", MIB, *dd, "if=/dev/zero", f"of={folder}/a", "conv=fsync")
    files.evict(folder)
    timed("cold read", MIB, *dd, f"if={folder}/a", "of=/dev/null")
    sparse_mib = (options.memory_gib + 1) << 10
    os.truncate(folder / "a", sparse_mib << 20)
    timed("sparse read", sparse_mib, "dd", "bs=1M", f"if={folder}/a", "of=/dev/null")
    shutil.rmtree(folder)
    with socket.create_server((NEAR, 0)) as server:
        threading.Thread(target=send, args=[server], daemon=True).start()
        port = server.getsockname()[1]
        timed("link", MIB, "bash", "-c", f"cat </dev/tcp/{NEAR}/{port} >/dev/null")
    print("cores:", must("taskset", "-c", options.cpus[0], "nproc").strip())
