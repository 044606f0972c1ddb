"""What the scripts about sites share: a lab's status, and a network between its servers."""

import asyncio
import collections
import contextlib
import multiprocessing
import os
import re
import signal
import socket
import struct
import subprocess
import time

from kit.base import Stop, together, until


def address(lab, name):
    return f"127.0.0.1:{lab.ports[name] + 330}"


def metric(lab, name, key):
    found = re.search(
        rf"^ratchet_{key} (\S+)$", lab.http(name, "/metrics", timeout=2)[1], re.M
    )
    return found and float(found[1])


def steady(lab, seconds=60):
    """Waits until all servers serve and no site counts as cut off."""
    together(lab.admin, lab.ports)
    if not until(
        lambda: all(metric(lab, name, "site_cut_off") == 0 for name in lab.ports),
        seconds,
        0.3,
    ):
        raise Stop("a site counts as cut off before any fault")


class Network:
    """with Network(lab, sites) as network: puts a TCP relay before each server's replication port (`peer-listen`).
    network.wan(mbit=20, delay=0.02) sets one shared line for each direction between two sites. Links inside a site stay fast.
    network.link("s0", "s2", delay=0.1 or hold=True) shapes what one server sends to another; network.reset("s0", "s2") breaks their connections.
    """

    def __init__(self, lab, sites):
        self.lab, self.sites, self.names = lab, sites, list(lab.ports)
        self.shared = multiprocessing.Array(
            "d", 2 + 4 * len(self.names) ** 2, lock=False
        )  # rate, delay; then by pair: delay, hold, resets, bytes

    def at(self, a, b):
        return 2 + 4 * (self.names.index(a) * len(self.names) + self.names.index(b))

    def wan(self, mbit=0, delay=0.0):
        self.shared[0], self.shared[1] = mbit * 125000, delay

    def link(self, a, b, delay=0.0, hold=False):
        self.shared[self.at(a, b)], self.shared[self.at(a, b) + 1] = delay, hold

    def reset(self, a, b):
        self.shared[self.at(a, b) + 2] += 1
        self.shared[self.at(b, a) + 2] += 1

    def crosses(self, a, b):
        return int(a[1:]) % self.sites != int(b[1:]) % self.sites

    def __enter__(self):
        self.lab.kill(*self.names)
        for name in self.names:
            file = self.lab.dir / name / "ratchet.conf"
            file.write_text(
                re.sub(
                    r"peer-listen = .*",
                    f"peer-listen = 127.0.0.2:{self.lab.ports[name] + 330}",
                    file.read_text(),
                )
            )
        self.relay = multiprocessing.Process(
            target=lambda: asyncio.run(self.serve()), daemon=True
        )
        self.relay.start()
        try:
            time.sleep(0.5)
            self.start(*self.names)
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self, *names):
        """In place of `lab start`, which takes the relay for another program on the server's port."""
        for name in names:
            folder = self.lab.dir / name
            with open(folder / "log", "a") as log:
                server = subprocess.Popen(
                    ["./ratchet", "serve", "--config", folder / "ratchet.conf"],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env={
                        **os.environ,
                        "RATCHET_JAVA_OPTS": f"-Xmx{self.lab.heap} -XX:ActiveProcessorCount=4",
                    },
                    start_new_session=True,
                )
            (folder / "pid").write_text(str(server.pid))

    def __exit__(self, *_):
        self.relay.kill()
        self.relay.join()

    def caller(self, port, to):
        """The server that dialled from this port."""
        with socket.socket(
            socket.AF_NETLINK, socket.SOCK_RAW, 4
        ) as kernel:  # sock_diag, for the socket's inode
            here = socket.inet_aton("127.0.0.1") + bytes(12)
            ask = (
                struct.pack("=BBxxI", socket.AF_INET, 6, 0xFFFFFFFF)
                + struct.pack(">HH", port, to)
                + here
                + here
                + struct.pack("=III", 0, 0xFFFFFFFF, 0xFFFFFFFF)
            )
            kernel.send(struct.pack("=IHHII", 16 + len(ask), 20, 1, 0, 0) + ask)
            reply = kernel.recv(4096)
        wanted = (
            struct.unpack_from("=H", reply, 4)[0] == 20
            and f"socket:[{struct.unpack_from('=I', reply, 84)[0]}]"
        )
        for name in self.names:
            with contextlib.suppress(OSError):
                for fd in os.scandir(
                    f"/proc/{(self.lab.dir / name / 'pid').read_text().strip()}/fd"
                ):
                    with contextlib.suppress(OSError):
                        if os.readlink(fd.path) == wanted:
                            return name

    async def serve(self):
        free_at, shared = collections.defaultdict(float), self.shared

        async def carry(reader, writer, a, b):
            at, wan, queue = self.at(a, b), self.crosses(a, b), asyncio.Queue()
            line = (int(a[1:]) % self.sites, int(b[1:]) % self.sites)

            async def deliver():
                while True:
                    due, data = await queue.get()
                    while due > time.time() or shared[at + 1]:
                        await asyncio.sleep(
                            max(0.002 * shared[at + 1], due - time.time())
                        )
                    if not data:
                        return
                    writer.write(data)
                    await writer.drain()

            async def take():
                while True:
                    try:
                        data = await reader.read(4096 if wan and shared[0] else 1 << 18)
                    except OSError:
                        data = b""
                    sent = time.time()
                    if wan and shared[0]:  # the connections take turns on the line
                        sent = free_at[line] = (
                            max(sent - 0.002, free_at[line]) + len(data) / shared[0]
                        )
                        await asyncio.sleep(sent - time.time())
                    shared[at + 3] += len(data)
                    queue.put_nowait((sent + shared[at] + wan * shared[1], data))
                    if not data:
                        return

            taking = asyncio.create_task(take())
            with contextlib.suppress(OSError):
                try:
                    await deliver()
                finally:
                    taking.cancel()

        async def broken(at):
            resets = shared[at + 2]
            while shared[at + 2] == resets:
                await asyncio.sleep(0.02)

        async def accept(name, reader, writer):
            port, far = self.lab.ports[name] + 330, None
            with contextlib.suppress(OSError):
                source = self.caller(writer.get_extra_info("peername")[1], port) or name
                back, far = await asyncio.open_connection("127.0.0.2", port)
                tasks = [
                    asyncio.create_task(t)
                    for t in (
                        carry(reader, far, source, name),
                        carry(back, writer, name, source),
                        broken(self.at(source, name)),
                    )
                ]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for task in tasks:
                    task.cancel()
                far.close()
            writer.close()

        for number in (signal.SIGTERM, signal.SIGINT, signal.SIGHUP):
            signal.signal(number, signal.SIG_DFL)
        for name in self.names:
            await asyncio.start_server(
                lambda reader, writer, name=name: accept(name, reader, writer),
                "127.0.0.1",
                self.lab.ports[name] + 330,
            )
        await asyncio.Event().wait()
