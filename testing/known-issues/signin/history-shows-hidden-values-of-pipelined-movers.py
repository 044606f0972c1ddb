"""A read rule hides a unit of 40 people. For each, one connection sends three requests without
waiting: set a secret title, set a plain one, and move out of the unit. An auditor then runs
`ratchet history`. (Control: each request waits for the last one's answer.)

Expected (docs/commands.md): only the time, author and kind of a change to an entry that was
hidden then.

Today: the auditor reads the secret titles.

Cause: SeenHistory compares a change's time with the version of the move. A write that has
waited is dated at its arrival, so the move seems to precede the changes before it.
"""

import re
import time

import ldap

from case import FAULT, case, temp, until
from entries import PASSWORD, PEOPLE, add, entry, person, unit, user
from small_lab import small_lab

CLOSED = f"ou=closed,{PEOPLE}"
MOVERS = {f"p{number}": f"uid=p{number},{CLOSED}" for number in range(40)}
AUDITORS = entry(
    "cn=auditors,cn=config",
    objectClass="ratchetAccessRule",
    ratchetRole="auditor",
    member=user("aud"),
)
RULE = entry("cn=closed,cn=config", objectClass="ratchetReadRule", ratchetScope=CLOSED)


@case
def main() -> tuple[bool, str]:
    entries = [unit("closed", PEOPLE), person("aud")]
    entries += [person(uid, dn) for uid, dn in MOVERS.items()]
    (password := temp() / "password").write_text(PASSWORD)
    with small_lab(2, entries) as lab:
        admin, since = lab.admin(), time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        admin.must(add(AUDITORS))
        admin.must(add(RULE))
        waiting: list[int] = []

        def sent(request: int) -> None:
            if FAULT:
                waiting.append(request)
            else:
                admin.link.result3(request)

        for uid, dn in MOVERS.items():
            for title in f"SECRET-{uid}", "plain":
                edit = ldap.MOD_REPLACE, "title", title.encode()
                sent(admin.link.modify_ext(dn, [edit]))
            sent(admin.link.rename(dn, f"uid={uid}", PEOPLE))
        for request in waiting:
            admin.link.result3(request)

        def whole_history() -> str:
            auditor = "--as=aud", f"--password-file={password}"
            text = lab.operate("history", f"--since={since}", *auditor).stdout
            return text if text.count("  rename ") >= len(MOVERS) else ""

        history = until(whole_history)
        assert history, "the history lacks the moves"
    told = set(re.findall(r"SECRET-\w+", history))
    return not told, f"the auditor reads {len(told)} of {len(MOVERS)} hidden titles"
