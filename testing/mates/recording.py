"""The latencies in a load generator's recording, second by second. `RecordingFile` writes it."""

import gzip
import struct
import zlib
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

KINDS = ("lookup", "sign-in", "write")


@dataclass(frozen=True)
class Second:
    failed: int
    micros: Counter[int]


@dataclass(frozen=True)
class Recording:
    wrong: int
    seconds: dict[tuple[str, int], Second]


def read(path: Path) -> Recording:
    with gzip.open(path) as file:

        def take(form: str) -> tuple[int, ...]:
            return struct.unpack(f">{form}", file.read(struct.calcsize(f">{form}")))

        if file.read(take("H")[0]) != b"ratchet bench recording, format 3":
            raise ValueError(f"{path} is not a recording of format 3")
        wrong = take("qqqq")[2]
        for _ in range(take("i")[0]):
            file.read(take("H")[0] + 8)
        seconds = {}
        for kind in KINDS:
            for _ in range(take("i")[0]):
                second, failed, length = take("qqi")
                seconds[kind, second] = Second(failed, _histogram(file.read(length)))
    return Recording(wrong, seconds)


def _histogram(packed: bytes) -> Counter[int]:
    """An HdrHistogram of two digits has zigzag counts, of which a negative one skips buckets."""
    counts: Counter[int] = Counter()
    index = value = shift = 0
    for byte in zlib.decompress(packed[8:])[40:]:
        value, shift = value | (byte & 127) << shift, shift + 7
        if byte < 128:
            count, value, shift = (value >> 1) ^ -(value & 1), 0, 0
            if count > 0:
                least = (
                    index if index < 256 else (index % 128 + 128) << (index // 128 - 1)
                )
                counts[least] += count
            index += -count if count < 0 else 1
    return counts


def percentile_millis(micros: Counter[int], percent: float) -> float:
    left = micros.total() * percent / 100
    for value in sorted(micros):
        left -= micros[value]
        if left <= 1e-9:
            return value / 1000
    return 0
