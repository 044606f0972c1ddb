"""What the servers have spent so far, by the kernel's account and by their own."""

import base64
import re
import urllib.request
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from harness.lab import Lab


@dataclass(frozen=True)
class Usage:
    """Sums over some servers. Times are in milliseconds."""

    run: Counter[str]
    wakes: Counter[str]
    slow_stages: Counter[str]

    def __add__(self, other: "Usage") -> "Usage":
        return Usage(
            self.run + other.run,
            self.wakes + other.wakes,
            self.slow_stages + other.slow_stages,
        )

    def __sub__(self, other: "Usage") -> "Usage":
        return Usage(
            self.run - other.run,
            self.wakes - other.wakes,
            self.slow_stages - other.slow_stages,
        )


def of(lab: Lab, servers: list[str]) -> Usage:
    usage = Usage(Counter(), Counter(), Counter())
    for server in servers:
        for task in Path(f"/proc/{lab.pid(server)}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                nanos, _, wakes = map(int, (task / "schedstat").read_text().split())
                thread = re.sub(
                    r"[-# ]*[\d-]+$", "", (task / "comm").read_text().strip()
                )
                usage.run[thread] += nanos // 1_000_000
                usage.wakes[thread] += wakes
        slow = r'slow_seconds_total\{operation="(\w+)",stage="(\w+)"\} (\S+)'
        for operation, stage, seconds in re.findall(slow, _metrics(lab, server)):
            kind = "read" if operation in ("search", "bind") else "write"
            usage.slow_stages[f"{kind} {stage}"] += round(1000 * float(seconds))
    return usage


def _metrics(lab: Lab, server: str) -> str:
    login = f"cn=admin,dc=fernwood,dc=example:{lab.password().strip()}"
    request = urllib.request.Request(
        f"http://{lab.setting(server, 'admin-listen')}/metrics",
        headers={"Authorization": "Basic " + base64.b64encode(login.encode()).decode()},
    )
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(request, timeout=10) as answer:
        return answer.read().decode()
