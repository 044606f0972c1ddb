"""The record of a run: requests, the host's doings and the final replicas.

It is one JSON object a line. Times are seconds since the run began, on one clock.
"""

import json
import threading
import time
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import Any

SUCCESS, TIME_LIMIT, INVALID_CREDENTIALS = 0, 3, 49
# Clients with this name send a write early in a long freeze, and wait for the answer.
WAITING = "waiting"
SAVED_ALONE = "saved alone"

Entry = dict[str, list[str]]


@dataclass(slots=True)
class Op:
    """A request and its answer. `code` is None when no answer came."""

    kind: str
    key: str
    value: str
    start: float
    end: float
    code: int | None
    client: str = "import"
    connection: str = ""
    server: str = ""
    invocation: str = ""
    control: bool = False
    dn: str = ""
    seen: dict[str, Any] = field(default_factory=dict)
    message: str = ""
    line: int = 0

    @property
    def ok(self) -> bool:
        return self.code == SUCCESS

    @property
    def refused(self) -> bool:
        """Whether the answer says that nothing was written, and never will be."""
        return self.code not in (SUCCESS, TIME_LIMIT, None)

    @property
    def alone(self) -> bool:
        """Whether the answer says that the write was saved without a second site."""
        return self.ok and self.message.startswith(SAVED_ALONE)


@dataclass(slots=True)
class Event:
    """Something that the host did or found. The checks act on these kinds:

    lost        the server's disk or token was replaced between start and end
    undetected  the same, leaving the token and the marker file as they were
    power-cut   the server died, and its disk lost all that was not synced
    alone       the server reached no other, or its strict site no other site
    full        the server had less free disk than its reserve for the whole time
    gated       the server was suspect and lacked its voters for the whole time
    no-pool     the server had no pool, nor a majority of caught-up voters
    site        the server is in the site that the detail names
    away        the server may have been down, frozen or full, but only in this time
    network     at some moment of it, the partition became the detail's list of sides
    cut-off     the server's site reached no other for the whole time
    outvoted    the server reached too few of its site for the whole time
    forfeit     what the server saved alone in this time was lost with its site
    halved      half of the server's site died at the start; it saved and read by the end
    frozen      the server's process was stopped for the whole time
    damaged     a bit flipped at the start; the detail lists who still used it at the end
    told        the server said what the detail names, as it had to; untold if it did not
    mixed       an earlier release founded the cluster
    upgraded    by the end, every server ran the new release and had moved to its format
    barrier     by the end, every server showed all that any had shown at the start
    overdue     a wait for recovery or convergence ran out
    """

    kind: str
    server: str
    start: float
    end: float
    detail: str = ""
    line: int = 0


@dataclass(slots=True)
class Replica:
    """All of one server's entries at the end, by DN."""

    server: str
    entries: dict[str, Entry]
    line: int = 0


@dataclass
class Record:
    ops: list[Op]
    events: list[Event]
    replicas: list[Replica]

    def events_of(self, *kinds: str) -> list[Event]:
        return [event for event in self.events if event.kind in kinds]


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("w")
        self._lock = threading.Lock()
        self._zero = time.monotonic()
        self.began = time.time()

    def now(self) -> float:
        return round(time.monotonic() - self._zero, 6)

    def write(self, item: Op | Event | Replica) -> None:
        values = {field.name: getattr(item, field.name) for field in fields(item)}
        del values["line"]
        text = json.dumps({"type": type(item).__name__} | values)
        with self._lock:
            self._file.write(text + "\n")

    def close(self) -> None:
        self._file.close()


def load(path: Path) -> Record:
    types = {"Op": Op, "Event": Event, "Replica": Replica}
    items: dict[str, list[Any]] = {name: [] for name in types}
    with path.open() as file:
        for line, text in enumerate(file, 1):
            values = json.loads(text)
            name = values.pop("type")
            items[name].append(types[name](line=line, **values))
    for name in ("Op", "Event"):
        items[name].sort(key=lambda item: item.start)
    return Record(items["Op"], items["Event"], items["Replica"])
