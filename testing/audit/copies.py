"""Exports and backups: under load and faults, and of the whole directory at rest."""

import io
import subprocess
import time
from collections.abc import Callable
from typing import Any

import ldif

import crowd
import population as people
from actor import Actor, Urls
from client import Client, desk, text
from host import Host
from record import Entry, Op
from settle import Settler, replicated
from shuffle import Shuffler, read_person

# An export leaves these out, and an import derives them again.
DERIVED = {"memberOf", "hasSubordinates", "numSubordinates", "entryDN"}
DERIVED |= {"subschemaSubentry", "structuralObjectClass"}
FAILED = 80

Entries = list[tuple[str, Entry]]


def wait_a_second() -> None:
    time.sleep(1)


def _export(
    host: Host, *source: str, midway: Callable[[], None] = lambda: None
) -> Entries | None:
    """The export is held up after its first bytes, until `midway` returns."""
    line = [str(host.releases[0]), "export", *source]
    # A server's export may fail under a fault. A backup's must not, so its error shows.
    errors = None if "--backup" in source else subprocess.DEVNULL
    with subprocess.Popen(line, stdout=subprocess.PIPE, stderr=errors) as job:
        assert job.stdout is not None
        begun = job.stdout.read(1000)
        midway()
        parser = ldif.LDIFRecordList(io.BytesIO(begun + job.stdout.read()))
    if job.returncode:
        return None
    parser.parse()
    own = ("cn=config", "cn=schema")
    records = [(dn, e) for dn, e in parser.all_records if not dn.endswith(own)]
    for _, entry in records:
        # It is a note for the import, and no value of the entry.
        entry.pop("ratchetUnboundMember", None)
    return [(dn, text(entry)) for dn, entry in records]


def _summary(entries: Entries) -> dict[str, Any]:
    known, early = {people.BASE.split(",", 1)[1]}, []
    for dn, _ in entries:
        if dn in known or dn.split(",", 1)[1] not in known:
            early.append(dn)
        known.add(dn)
    inside = [(dn, entry) for dn, entry in entries if dn.endswith(crowd.ROOT)]
    persons = [dn for dn, entry in inside if "uid" in entry]
    lists, names = [crowd.listing(crowd.EVERYONE, persons)], []
    for group, (_, attribute, _) in crowd.GROUPS.items():
        found = [(dn, e) for dn, e in inside if dn.startswith(f"cn={group}-")]
        names += [crowd.short(dn) for dn, _ in found]
        values = [value for _, entry in found for value in entry.get(attribute, [])]
        lists.append(crowd.listing(group, values))
    torn = [dn for dn, entry in entries if len(set(desk(entry).values())) > 1]
    return {"lists": lists, "names": names, "malformed": (early + torn)[:20]}


class Copier(Actor):
    """Takes turns at exports and backups, whatever is happening to the server."""

    def __init__(
        self, client: Client, urls: Urls, seed: int, host: Host, writer: Shuffler
    ) -> None:
        super().__init__(client, urls, f"copies {seed}", 12)
        self._host, self._writer = host, writer

    def step(self) -> None:
        if self.settle_on_a_server(1):
            self.copy(self.client, self.random.choice(["export", "backup"]))

    def copy(
        self, client: Client, how: str, midway: Callable[[], None] = wait_a_second
    ) -> bool:
        """Of the client's server, which must itself fetch all that the writer has saved.

        An earlier release does not, so there it is false unless the server shows that.
        """
        host, start = self._host, self._host.recorder.now()
        floor, client.token = self._writer.saved
        if host.mixed and not read_person(client, floor, "c0")().ok:
            return False
        source = ["--lab", str(host.root), "--server", client.server]
        if how == "export":
            either: list[list[str]] = [[], ["--no-config"]]
            forms = self.random.choice(either)
            entries = _export(host, *source, *forms, midway=midway)
        else:
            file = host.new_image()
            failed = host.command("backup", str(file), *source).returncode
            # A backup that was reported as made must be readable.
            entries = None if failed else _export(host, "--backup", str(file)) or []
            file.unlink(missing_ok=True)
        op = Op("copy", "", how, start, host.recorder.now(), FAILED, client.name)
        op.server = client.server
        if entries is not None:
            op.code, op.seen = 0, _summary(entries) | {"floor": floor}
        host.recorder.write(op)
        return True


def compare(
    host: Host, what: str, server: str, due: dict[str, Entry], found: dict[str, Entry]
) -> None:
    wrong = sorted(
        dn for dn in due.keys() | found.keys() if due.get(dn) != found.get(dn)
    )
    seen = {"wrong": [[dn, due.get(dn), found.get(dn)] for dn in wrong[:3]]}
    now = host.recorder.now()
    host.recorder.write(
        Op("at-rest", "", what, now, now, 0, "host", "", server, seen=seen)
    )


def check_export(host: Host, source: str, due: dict[str, Entry], *words: str) -> None:
    stored = {
        dn: {name: values for name, values in entry.items() if name not in DERIVED}
        for dn, entry in due.items()
    }
    exported = {dn: replicated(entry) for dn, entry in _export(host, *words) or []}
    compare(host, "export", source, stored, exported)


def at_rest(host: Host, settler: Settler, source: str) -> None:
    """Exports the directory, then restores all of it while one server keeps its disk."""
    settler.barrier()  # The last sign-ins may have replaced fast hashes.
    due = settler.dump(source)
    words = ["--lab", str(host.root), "--server", source]
    check_export(host, source, due, *words)
    backup, start = host.new_image(), host.recorder.now()
    host.must("backup", str(backup), *words)
    outdated, restored, *empty = sorted(host.urls, key=lambda server: server != source)
    settler.until(outdated, "save a photo", lambda c: c.ballast(b"to be undone").ok)
    host.lab("stop", *host.urls)
    for server in (restored, *empty):
        host.swap(server, None)
        host.note("lost", server, start, "whole restore")
    host.restore(restored, backup, "--whole")
    host.lab("start", restored, *empty)
    if empty:
        settler.serving(restored)
        with host.event("gated", outdated, "its disk is from before a whole restore"):
            host.lab("start", outdated)
            time.sleep(3)
            settler.try_writes(outdated, 1)
    with host.event("lost", outdated, "whole restore"):
        host.lab("kill", outdated)
        host.swap(outdated, None)
    host.lab("start", outdated)
    for server in host.urls:
        compare(host, "restore", server, due, settler.dump(server))
    settler.barrier()
