"""A netgroup lists 100,000 hosts. 150 clients each add one more at the same time on s0, while ann
signs in there again and again.

Expected: each sign-in succeeds within 2 s, however long the edits take. Seen: each edit
normalizes all the values, on a network thread and again on the replica's, so s0 answers nobody
until they are all done. Edits may be refused, but not all. The control's netgroup lists 100
hosts. Its three heaps may take 9 GB of memory.

Cause: Writer.bulky counts only the request's values, so ValueList.add normalizes all stored
values on a network thread. Attempt.check plans each edit again on the replica's thread, and
Sequencer.checkAll does not yield between them.
"""

import collections
import time
from lib import (
    FAULT,
    Lab,
    MOD,
    case,
    check,
    group,
    later,
    person,
    timed,
    together,
    user,
)


@case
def main():
    hosts = [f"(ws{n}.fernwood.example,,)" for n in range(100_000 if FAULT else 100)]
    netgroup = group("hosts"), {
        "objectClass": "nisNetgroup",
        "cn": "hosts",
        "nisNetgroupTriple": hosts,
    }
    with Lab(
        heap="3g",
        cores=4,
        entries=[person("ann"), netgroup],
        settings=["cache-size=128M"],
    ) as lab:
        clients = list(enumerate(lab.admin(timeout=100) for _ in range(150)))
        lab.signs_in("s0", user("ann"))
        edits = later(
            together,
            lambda pair: pair[1]
            .do(MOD(netgroup[0], "add", "nisNetgroupTriple", f"(new{pair[0]},,)"))
            .code,
            clients,
        )
        answers = []
        while not edits.done() or not answers:
            answers.append(
                timed(lambda: lab.client("s0", user("ann"), "pw", timeout=100).code)
            )
            time.sleep(0.05)
        slowest, codes = max(seconds for _, seconds in answers), collections.Counter(
            code for code, _ in answers
        )
        check(set(codes) == {0} and slowest < 2, "sign-ins wait or fail")
        check(0 in edits.result(), "no edit is saved")
        return f"the slowest sign-in takes {slowest:.1f} s, results {dict(codes)}; the edits get {dict(collections.Counter(edits.result()))}; {lab.survived()}"
