"""An OpenLDAP consumer has a filter. Its connection is lost while it is being sent a rename.
A whole result follows. (Control: the connection holds.)

Expected: its database has no cn=UUID entry. Seen: hidden glue of that name stays for good.

Cause: the glue that clears a name (OpenLdapDelivery) has entryUUIDs that only its own round knows.
The end of a whole result deletes only entries that match the consumer's filter.
"""

import socket
import threading
from contextlib import suppress

import consumer
from case import FAULT, case
from entries import add, person, user
from small_lab import small_lab


def carry(source: socket.socket, target: socket.socket, cut: threading.Event) -> None:
    """Passes whole messages. The first that holds glue is the last, unless cut is set."""
    stream = source.makefile("rb")
    with suppress(OSError):
        while head := stream.read(2):
            size = stream.read(head[1] - 128) if head[1] > 128 else b""
            body = stream.read(int.from_bytes(size or head[1:], "big"))
            target.sendall(head + size + body)
            if FAULT and b"glue" in body and not cut.is_set():
                cut.set()
                break
        target.shutdown(socket.SHUT_WR)


def relay(listener: socket.socket, port: int) -> None:
    cut = threading.Event()
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", port))
        for ends in (client, server), (server, client):
            threading.Thread(target=carry, args=(*ends, cut), daemon=True).start()


@case
def main() -> tuple[bool, str]:
    with small_lab(2, [person("ann")]) as lab:
        listener = socket.create_server(("127.0.0.1", 0))
        threading.Thread(
            target=relay, args=(listener, lab.port("s0")), daemon=True
        ).start()
        provider = f"ldap://127.0.0.1:{listener.getsockname()[1]}"
        with consumer.running(lab, "", "(|(sn=*)(dc=*)(ou=*))", provider) as log:
            consumer.await_entry(user("ann"))
            lab.save("s0", lambda link: link.rename_s(user("ann"), "uid=anna"))
            consumer.await_entry(user("anna"))
            lab.save("s0", add(person("bob")))
            consumer.await_entry(user("bob"))
            return consumer.loses_its_glue(log)
