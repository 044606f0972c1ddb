"""A client compares the objectClass of a record that a search has just found.
(Control: it compares the uid of an ordinary entry.)

Expected: compareTrue (6). Seen: noSuchObject (32).

Cause: only searches ask a keeper of the history for records.
"""

from case import FAULT, case
from entries import add, person
from small_lab import small_lab

RECORD = "changeNumber=1,cn=changelog"
COMPARE_TRUE = 6


@case
def main() -> tuple[bool, str]:
    with small_lab(2) as lab:
        ann = person("ann")
        lab.save("s0", add(ann))
        admin = lab.admin()
        admin.must(lambda link: link.search_s(RECORD, 0))
        asked = (RECORD, "objectClass", b"top") if FAULT else (ann[0], "uid", b"ann")
        reply = admin.answer(lambda link: link.compare_s(*asked))
    return reply.code in (0, COMPARE_TRUE), f"the compare got {reply.code}"
