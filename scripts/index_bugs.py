#!/usr/bin/env python3
"""Writes journal/bugs/README.md, which lists the bug notes by area."""

import re
from collections import defaultdict
from pathlib import Path

BUGS = Path("journal/bugs")

# A note belongs to the first area that has a word of its file's name. A word also matches its longer forms.
AREAS = {
    "Tests and tools": "test- tests checker mutant simulator seeds trial demo rehearsal the-models audit-passed"
    " short-audit generated-backlogs bench",
    "Undo and the history": "^undo second-undo later-undo history-c history-s keeper keep-the-history",
    "Recover and undelete": "recover undelet",
    "Following an old directory": "follow-",
    "The feed, the change log and polls": "feed consumer on-openldap poll- change-log changelog",
    "Import and export": "import-a import-b import-d import-m import-o import-s import-t export old-server",
    "Read-only servers": "read-only clinic relayed enrolment",
    "Backups, restores and the archive": "backup restore fork archive",
    "The cluster secret and servers' certificates": "rotation old-secret new-secret-for the-secret false-secret signer"
    " renewal-passes renewal-keeps a-chain ready-with gets-no-certificate short-lived tls",
    "The audit log": "audit collector",
    "The console and the help desk": "console desk the-page page- enable- unlock-lifts",
    "Commands and the status": "drain maintain status verify command init readmit balancer config libvirt ready alarm",
    "Conditional writes and unique values": "conditional assertion unique-value unique-rule intent increments"
    " the-owner deposed owner-that owner-takes owner-makes second-owner starved-owner upgraded-owner swap- notice doubt",
    "The order of writes": "late-write late-delete late-re waiting-add waiting-delete waiting-end waiting-tree"
    " waiting-write newer freeze pipeline dated later-write",
    "ID numbers": "numbers one-number every-number the-number assigned",
    "Roles and read rules": "hidden hides-the rule- read-rule role administrator delegate proxy scope secret editor"
    " uncovers forgotten narrowed denials",
    "Passwords and sign-ins": "password lock hash code- one-code token- tokens dormant idle- policy bar- bars disabled"
    " guesses grace ticket keytab revocation authorit card wifi typo reset- sign-in-name sign-in-rules outlasts",
    "Groups, and values that name entries": "member group manager owner url",
    "The schema": "definition schema class attribute first-name option",
    "Clocks": "clock the-time own-time",
    "Memory, disks and the store": "kill heap memory disk damage repair table sweep layers flush store cache"
    " tombstones purge journal scrub sector",
    "Reverts and clones": "revert clone reopen copies gate witness resumed found",
    "Sites, leases and voters": "site lease voter mate wan heal stale backlog slow-line lossy",
    "Names, merging and tree deletes": "rename name tree-delete orphan removal spell lost-and-found conflict",
    "Searches and the LDAP protocol": "search read- reads page filter compare session request sign-ins",
}
OTHERS = "Others"


def area_of(note: Path) -> str:
    def fits(words: str) -> bool:
        return any(re.search(rf"\b{word}", f"{note.stem}-") for word in words.split())

    return next((area for area, words in AREAS.items() if fits(words)), OTHERS)


def index() -> str:
    lines = defaultdict(list)
    for note in sorted(set(BUGS.glob("*.md")) - {BUGS / "README.md"}):
        title = note.read_text().splitlines()[0].removeprefix("# ")
        lines[area_of(note)].append(f"- [{title}]({note.name})\n")
    head = (
        "# The bug notes, by area\n\n`scripts/index_bugs.py` writes this page, and goes by the words of each note's"
        " name.\n[Known issues](../../docs/known-issues.md) lists the bugs that are open.\n"
    )
    return head + "".join(
        f"\n## {area}\n\n{''.join(lines[area])}"
        for area in [*sorted(AREAS), OTHERS]
        if lines[area]
    )


if __name__ == "__main__":
    (BUGS / "README.md").write_text(index())
