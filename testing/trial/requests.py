"""How long requests took inside each server, and at which stages the slow ones waited."""

import math
import re
from collections import Counter

from trial.plan import Plan

KINDS = {"search": "reads", "bind": "reads"} | dict.fromkeys(
    ("add", "modify", "delete"), "writes"
)
SAMPLE = re.compile(
    r"ratchet_ldap_(?:duration_seconds_(bucket|sum)|slow_seconds_total){(.*)}"
)
# A host that takes more of its machine's time, in percent, is called noisy.
QUIET = 15
SHOWN_SERVERS = 3

# The number of requests up to each bound as `le BOUND`, and seconds as `sum` and `stage NAME`.
Counts = dict[str, float]


def counted(first: dict[str, float], last: dict[str, float]) -> dict[str, Counts]:
    """By kind of request, between two readings of a server's metrics."""
    found: dict[str, Counts] = {kind: {} for kind in KINDS.values()}
    for key, value in last.items():
        if sample := SAMPLE.fullmatch(key):
            labels = dict(re.findall(r'(\w+)="(.*?)"', sample[2]))
            if labels["operation"] in KINDS:
                counts = found[KINDS[labels.pop("operation")]]
                name = " ".join(*labels.items()) if labels else "sum"
                counts[name] = counts.get(name, 0) + value - first.get(key, 0)
    return found


def millis_at(counts: Counts, share: float) -> float:
    """Requests are taken to be spread evenly within a bucket."""
    wanted, low, below = share * counts["le +Inf"], 0.0, 0.0
    buckets = ((float(k[3:]), n) for k, n in counts.items() if k.startswith("le "))
    for bound, count in sorted(buckets):
        if count >= wanted and math.isfinite(bound):
            return 1000 * (low + (bound - low) * (wanted - below) / (count - below))
        low, below = bound, count
    return math.inf


def describe(label: str, servers: list[Counts]) -> str:
    counts: Counts = {}
    for name in {name for each in servers for name in each}:
        counts[name] = sum(each.get(name, 0) for each in servers)
    millis = {name: 1000 * value / counts["le +Inf"] for name, value in counts.items()}
    stages = Counter({k[6:]: v for k, v in millis.items() if k.startswith("stage ")})
    line = f"{label:34} {millis['sum']:7.2f}"
    line += "".join(f" {millis_at(counts, share):7.1f}" for share in (0.5, 0.99))
    return f"{line} | " + ", ".join(f"{k} {v:.2f}" for k, v in stages.most_common(4))


def lines(
    plan: Plan, requests: dict[str, dict[str, Counts]], stolen: dict[str, float]
) -> list[str]:
    """`stolen` is by host."""
    found = [
        "",
        "Inside the servers, ms: mean, p50, p99 | slow stages' part of the mean",
    ]
    for site in plan.sites:
        for kind in ("reads", "writes"):
            used = {
                server: counts
                for server in plan.of_site(site.name)
                if (counts := requests.get(server.name, {}).get(kind))
                and counts["le +Inf"] > 0
            }
            if not used:
                continue
            found.append(describe(f"{site.name}'s {kind}", list(used.values())))
            quiet = [used[s] for s in used if stolen.get(s.host, 0) < QUIET]
            if 0 < len(quiet) < len(used):
                found.append(describe(f"  on its {len(quiet)} quiet hosts", quiet))
            if len(used) > SHOWN_SERVERS:
                by_mean = sorted(
                    used, key=lambda s: used[s]["sum"] / used[s]["le +Inf"]
                )
                for last in by_mean[: -SHOWN_SERVERS - 1 : -1]:
                    label = f"  {last.name}, {stolen.get(last.host, 0):.0f}% stolen"
                    found.append(describe(label, [used[last]]))
    return found
