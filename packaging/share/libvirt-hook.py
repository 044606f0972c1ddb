#!/usr/bin/python3
"""A libvirt QEMU hook that gives a guest a new generation token whenever it may have gone back in time.

libvirt's own <genid/> changes only when saved memory is loaded, and changes back at the next power
cycle. So this hook keeps the token in the file that the domain passes as opt/ratchet/generation,
and keeps it over a start only if no memory is loaded and nothing has touched the disks since the
guest last ran. Other domains are left alone. See docs/token.md."""

import json
import os
import secrets
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Optional
from xml.etree import ElementTree

Marks = dict[str, dict[str, int]]

HOST_BOOT_ID = Path("/proc/sys/kernel/random/boot_id").read_text()

# A device of the host, a shared folder, persistent memory, or whatever QEMU's own arguments add.
UNSEEN_STORAGE = (
    "devices/hostdev",
    "devices/filesystem",
    "devices/memory/source/path",
    "{http://libvirt.org/schemas/domain/qemu/1.0}commandline",
)


def disk_marks(domain: ElementTree.Element) -> Optional[Marks]:
    """The inode and change time of each disk, or None if the guest has storage that shows no changes."""
    if any(domain.find(device) is not None for device in UNSEEN_STORAGE):
        return None
    marks = {}
    for disk in domain.findall("devices/disk"):
        source = disk.find("source")
        if source is None or disk.get("device") == "cdrom":
            continue
        path = Path(source.get("file", ""))
        if not path.is_file():
            return None
        marks[str(path)] = {
            "inode": path.stat().st_ino,
            "changed": path.stat().st_ctime_ns,
        }
    return marks


def shows_loaded_memory() -> bool:
    """Older libvirt keeps the <genid/> through a forced revert. virsh connects to nothing for this."""
    if shutil.which("virsh") is None:
        return False  # A hook that fails would keep the guest from starting.
    return int(subprocess.check_output(["virsh", "--version"]).split(b".")[0]) >= 9


def untouched(disks: Optional[Marks], record: dict[str, Any]) -> bool:
    before = record.get("disks")
    if disks is None or before is None or disks.keys() != before.keys():
        return False
    if record["running_in_boot"] is None:
        return disks == before
    # The guest's stop went unrecorded. If the host lost power, it was before the host's boot.
    booted = time.time_ns() - int(
        float(Path("/proc/uptime").read_text().split()[0]) * 1e9
    )
    return record["running_in_boot"] != HOST_BOOT_ID and all(
        mark["inode"] == before[path]["inode"]
        and before[path]["changed"] <= mark["changed"] < booted
        for path, mark in disks.items()
    )


def save(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    fresh = path.with_name(path.name + ".new")
    with fresh.open("w") as out:
        out.write(text)
        out.flush()
        os.fsync(out.fileno())
    fresh.replace(path)
    folder = os.open(path.parent, os.O_RDONLY)
    os.fsync(folder)
    os.close(folder)


def main(operation: str) -> None:
    if operation not in ("start", "release"):
        return
    domain = ElementTree.parse(sys.stdin.buffer).getroot()
    entry = domain.find("sysinfo/entry[@name='opt/ratchet/generation'][@file]")
    if entry is None:
        return
    token = Path(entry.attrib["file"])
    record_file = token.with_name(token.name + ".json")
    record = json.loads(record_file.read_text()) if record_file.exists() else {}
    disks = disk_marks(domain) if shows_loaded_memory() else None
    if operation == "start":
        genid = domain.findtext("genid")
        if not genid:
            sys.exit(
                "The domain needs <genid/>, by which this hook notices that saved memory is loaded."
            )
        genids = record.get("genids", [])
        if not (token.exists() and genid in genids and untouched(disks, record)):
            # The mark keeps a power cut of every host from looking like a revert of every server.
            mark = "every-start " if disks is None else ""
            save(token, mark + secrets.token_hex(16))
        record = {
            "genids": sorted({*genids, genid}),
            "disks": disks,
            "running_in_boot": HOST_BOOT_ID,
        }
        save(record_file, json.dumps(record))
    # A release also follows a start that failed before this hook saw the disks.
    elif record.get("running_in_boot") == HOST_BOOT_ID:
        save(
            record_file, json.dumps({**record, "disks": disks, "running_in_boot": None})
        )


main(sys.argv[2])
