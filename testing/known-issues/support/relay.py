"""A slow network: a relay on loopback that holds its clients' requests."""

import socket
import time
from contextlib import suppress
from threading import Thread


class Relay:
    """It holds each piece that a client sends for `delay` seconds."""

    def __init__(self, port: int, target: int) -> None:
        self.delay = 0.0
        listener = socket.create_server(("127.0.0.1", port))
        Thread(target=self._accept, args=(listener, target), daemon=True).start()

    def _accept(self, listener: socket.socket, target: int) -> None:
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", target))
            for ends in (client, server, True), (server, client, False):
                Thread(target=self._carry, args=ends, daemon=True).start()

    def _carry(self, source: socket.socket, sink: socket.socket, holds: bool) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                time.sleep(self.delay if holds else 0)
                sink.sendall(data)
