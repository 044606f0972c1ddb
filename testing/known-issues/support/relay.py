"""A slow network: a relay on loopback that holds what it carries."""

import socket
import time
from contextlib import suppress
from queue import SimpleQueue
from threading import Thread


class Relay:
    """It holds what a client sends for `upward` seconds, and the answers for `downward`."""

    def __init__(self, port: int, target: tuple[str, int]) -> None:
        self.upward = self.downward = 0.0
        listener = socket.create_server(("127.0.0.1", port))
        Thread(target=self._accept, args=(listener, target), daemon=True).start()

    def _accept(self, listener: socket.socket, target: tuple[str, int]) -> None:
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(target)
            except OSError:
                client.close()
                continue
            for ends in (client, server, True), (server, client, False):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket, upward: bool) -> None:
        held: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

        def deliver() -> None:
            with suppress(OSError):
                for due, data in iter(held.get, (0, b"")):
                    time.sleep(max(0, due - time.monotonic()))
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_WR)

        Thread(target=deliver, daemon=True).start()
        with suppress(OSError):
            while data := source.recv(1 << 16):
                held.put(
                    (
                        time.monotonic() + (self.upward if upward else self.downward),
                        data,
                    )
                )
        held.put((0, b""))
