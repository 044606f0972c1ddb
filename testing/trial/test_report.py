"""The report fails on a forged record, and passes on its innocent twin."""

import contextlib
import io
import json
import tempfile
import unittest
from pathlib import Path
from unittest import mock

from trial import phases, requests
from trial.faults import Fault
from trial.plan import Plan, Site
from trial.report import Report
from trial.usage import RECEIVED, busiest

START = 1_800_000_000
PLAN = Plan("vm{}", [Site("north", 1, [0], [0])], 0, [], "", None, 0, {})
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
        machine = mock.Mock(company={0}, plan=PLAN)
        machine.output_of = lambda *words: (0, outputs[words[2]])
        shares = [{"seconds": {"north-0": recovery}, "began": {}} for _ in faults]
        record = json.dumps({"faults": shares, "usage": {}, "requests": {}})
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

    def test_a_transfer_is_told_from_what_comes_before_and_after(self) -> None:
        rows = [
            {"at": START + i + 1, "seconds": 1, "vm0": {RECEIVED: 100 * (2 <= i < 12)}}
            for i in range(30)
        ]
        bounds = phases.Recovery(PLAN.servers[0], START, 15, rows).bounds()
        self.assertEqual([round(each, 1) for each in bounds], [0, 2.3, 11.7, 15])

    def test_requests_are_counted_between_two_readings(self) -> None:
        key = 'ratchet_ldap_duration_seconds_bucket{{operation="{}",le="{}"}}'.format
        first = {key("add", bound): 50.0 for bound in ("0.01", "0.02", "+Inf")}
        last = first | {key("add", bound): 150.0 for bound in ("0.02", "+Inf")}
        writes = requests.counted(first, last)["writes"]
        self.assertAlmostEqual(requests.millis_at(writes, 0.5), 15)

    def test_an_interface_that_overtakes_another_makes_no_leap(self) -> None:
        before = {"outer": [900, 0, 0], "tunnel": [0, 895, 0]}
        now = {"outer": [900, 1, 1], "tunnel": [0, 905, 2]}
        self.assertEqual(busiest(before, now), [0, 10, 2])
