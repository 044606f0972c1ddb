"""A client signs in again and again, and the server is killed just after an answer. (Control: it is
killed a second later.)

Expected: the audit log has a line for each sign-in that was answered. Seen: the last are missing.

Cause: no answer waits for its line, which AuditLog writes within 50 ms.
"""

import time
from lib import BIND, FAULT, case, check, person, user
from sites_lib import small_lab

SIGN_INS = 500


@case
def main():
    with small_lab(2, entries=[person("ada")]) as lab:
        client = lab.admin()
        for _ in range(SIGN_INS):
            client.must(BIND(user("ada"), "pw"))
        time.sleep(0 if FAULT else 1)
        lab.kill("s0")
        logs = (lab.dir / "s0").glob("audit.log")
        lines = [line for log in logs for line in log.read_text().splitlines()]
        kept = sum(user("ada") in line for line in lines)
        check(kept >= SIGN_INS, "the log lacks sign-ins that were answered")
        return f"{kept} lines for {SIGN_INS} sign-ins"
