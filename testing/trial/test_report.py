"""The report fails on a forged record, and passes on its innocent twin."""

import contextlib
import io
import json
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from trial.faults import Fault
from trial.report import Report

START = 1_800_000_000
HEAL = Fault(20, "heal", "north")


def passes(faults: list[Fault], recovery: float, failed_at: int | None = None) -> bool:
    """Each fault's recovery takes so many seconds, and a write fails in that second."""
    timeline = [
        f"{START + second} | sign-ins 9, 0 failed, p99 1.00 ms"
        f" | writes 9, {int(second == failed_at)} failed, p99 1.00 ms"
        for second in range(120)
    ]
    outputs = {
        "--timeline": "\n".join([*timeline, "wrong answers: 0"]),
        "--json": json.dumps({"saved_alone": 0}),
    }
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        machine = mock.Mock(company={0})
        machine.output_of = lambda *words: (0, outputs[words[2]])
        shares = [{"seconds": {"north": recovery}} for _ in faults]
        record = json.dumps({"faults": shares, "usage": {}})
        (folder / "machine-0.json").write_text(record)
        for file in ("clients-north-0.txt", "clients-north-0.rec", "traffic.txt"):
            (folder / file).write_text("some")
        (folder / "logs").mkdir()
        with contextlib.redirect_stdout(io.StringIO()):
            return Report(machine, folder, START).write(faults)


class ReportTest(unittest.TestCase):
    def test_a_heal_has_a_minute(self) -> None:
        self.assertTrue(passes([HEAL], 59))
        self.assertFalse(passes([HEAL], 61))

    def test_no_request_fails_without_a_fault(self) -> None:
        self.assertTrue(passes([], 0))
        self.assertFalse(passes([], 0, failed_at=30))

    def test_requests_fail_only_from_the_fault_until_a_minute_after(self) -> None:
        self.assertFalse(passes([HEAL], 1, failed_at=5))
        self.assertTrue(passes([HEAL], 1, failed_at=19))
        self.assertTrue(passes([HEAL], 1, failed_at=79))
        self.assertFalse(passes([HEAL], 1, failed_at=81))
