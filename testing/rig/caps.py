"""One server's limits on memory and disk."""

import os
import re
import time
from contextlib import suppress
from pathlib import Path

from rig.host import Words
from rig.options import Options


class Caps:
    """Children of our own cgroups, so that they can only tighten limits.

    Writes that are never synced escape the disk's cap.
    """

    def __init__(self, options: Options) -> None:
        lines = Path("/proc/self/cgroup").read_text().split()
        own = {line.split(":")[1]: line.split(":", 2)[2] for line in lines}
        name = f"ratchet-rig-{os.getpid()}-{time.monotonic_ns()}"
        self.memory = Path(f"/sys/fs/cgroup/memory{own['memory']}") / name
        self.blkio = Path(f"/sys/fs/cgroup/blkio{own['blkio']}") / name
        self.memory.mkdir()
        self.blkio.mkdir()
        limit = self.memory / "memory.limit_in_bytes"
        limit.write_text(str(options.memory_gib << 30))
        device = options.work.stat().st_dev
        rate = f"{os.major(device)}:{os.minor(device)} {options.disk_mib << 20}"
        for way in ("read", "write"):
            (self.blkio / f"blkio.throttle.{way}_bps_device").write_text(rate)

    def prefix(self) -> Words:
        """Runs the words that follow it within the limits, in the same process."""
        groups = (self.memory, self.blkio)
        join = "".join(f"echo $$ >{group}/cgroup.procs; " for group in groups)
        return ["sh", "-ec", join + 'exec "$@"', "sh"]

    def used(self) -> dict[str, int]:
        text = (self.blkio / "blkio.throttle.io_service_bytes").read_text()
        peak = (self.memory / "memory.max_usage_in_bytes").read_text()
        return {
            "read_mb": sum(map(int, re.findall(r"Read (\d+)", text))) // 10**6,
            "written_mb": sum(map(int, re.findall(r"Write (\d+)", text))) // 10**6,
            "peak_memory_mib": int(peak) >> 20,
        }

    def close(self) -> None:
        """A cgroup stays busy for a moment after its last process has ended."""
        for group in (self.memory, self.blkio):
            for _ in range(100):
                with suppress(OSError):
                    group.rmdir()
                    break
                time.sleep(0.1)
