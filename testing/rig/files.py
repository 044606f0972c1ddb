"""Copies data directories, and takes them out of the page cache."""

import os
import shutil
from pathlib import Path


def below(top: Path) -> list[Path]:
    return [file for file in top.rglob("*") if file.is_file() and not file.is_symlink()]


def copy(source: Path, target: Path, linked_to: Path | None = None) -> None:
    """A file that never changes becomes a hard link to its like in `linked_to`."""

    def one(old: str, new: str) -> None:
        fixed = old.endswith((".sst", ".blob")) or not os.stat(old).st_mode & 0o200
        twin = linked_to / Path(old).relative_to(source) if linked_to else None
        if fixed and twin and twin.exists():
            os.link(twin, new)
        else:
            shutil.copy2(old, new)

    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target, copy_function=one)


def evict(*tops: Path) -> None:
    for file in (file for top in tops for file in below(top)):
        with file.open("rb") as opened:
            os.fdatasync(opened.fileno())
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
