"""A job's write stays in the network for three seconds. Meanwhile another client replaces
the same value, and gets success. (Control: the job's write arrives first.)

Expected (docs/guarantees.md): a saved write is not undone by an older one.

Today: the job's value stays.

Cause: an LDAP request carries no date. A server dates it by when it could first have read
it, and cannot know how long it was on its way.
"""

import contextlib
import socket
import threading
import time

from kit.base import ADMIN, FAULT, PORT, SET, Client, case, check, later, person, user
from kit.signin import Tiny


def carry(source: socket.socket, target: socket.socket, free: threading.Event) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            free.wait()
            target.sendall(data)


def relay(listener: socket.socket, port: int, upward: threading.Event) -> None:
    client, _ = listener.accept()
    server = socket.create_connection(("127.0.0.1", port))
    (always := threading.Event()).set()
    later(carry, server, client, always)
    carry(client, server, upward)


@case
def main() -> str:
    ann, upward = user("ann"), threading.Event()
    listener = socket.create_server(("127.0.0.1", PORT + 5000))
    with listener, Tiny(entries=[person("ann")]) as lab:
        desk = lab.admin()
        upward.set()
        later(relay, listener, lab.ports["s0"], upward)
        job = Client(PORT + 5000, ADMIN, lab.password)
        if FAULT:
            upward.clear()
        sent = job.send(SET(ann, title="older"))
        time.sleep(3)
        desk.must(SET(ann, title="newer"))
        upward.set()
        code = job.wait(sent).code
        title = desk.get(ann, "title")["title"]
        check(title == ["newer"], "the older write undid the newer")
    return f"the job's write gets {code}, and the title is {title[0]}"
