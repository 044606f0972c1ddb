"""Connections between a trial's machines.

A machine listens only during a step. TLS proves it, and the kit's password each guest.
"""

import hmac
import socket
import ssl
import time

from trial.machine import Machine
from trial.plan import MEETING_PORTS

SILENCE_SECONDS = 30


class Door:
    def __init__(self, machine: Machine) -> None:
        self.tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        self.tls.load_cert_chain(machine.kit.certificate, machine.kit.key)
        self.password = machine.kit.password_file.read_bytes()
        port = MEETING_PORTS + machine.number
        self.socket = socket.create_server(("", port), backlog=1024)

    def admit(self, plain: socket.socket) -> socket.socket:
        plain.settimeout(SILENCE_SECONDS)
        guest = self.tls.wrap_socket(plain, server_side=True)
        if not hmac.compare_digest(read(guest, len(self.password)), self.password):
            raise ConnectionError("a guest has another kit")
        return guest


def knock(machine: Machine, host: int, patience: float) -> socket.socket:
    """Waits until that machine listens. Each read or write may take as long again."""
    tls = ssl.create_default_context(cafile=machine.kit.authority)
    name, deadline = machine.plan.host(host), time.time() + patience
    while True:
        try:
            plain = socket.create_connection(
                (name, MEETING_PORTS + host), SILENCE_SECONDS
            )
            link = tls.wrap_socket(plain, server_hostname=name)
            link.sendall(machine.kit.password_file.read_bytes())
            link.settimeout(patience)
            return link
        except OSError:
            if time.time() > deadline:
                raise
            time.sleep(0.5)


def send(link: socket.socket, message: bytes) -> None:
    link.sendall(len(message).to_bytes(8, "big") + message)


def receive(link: socket.socket) -> bytes:
    return read(link, int.from_bytes(read(link, 8), "big"))


def read(link: socket.socket, length: int) -> bytes:
    found = bytearray()
    while len(found) < length:
        if not (more := link.recv(min(length - len(found), 1 << 16))):
            raise ConnectionError("the other machine hung up")
        found += more
    return bytes(found)
