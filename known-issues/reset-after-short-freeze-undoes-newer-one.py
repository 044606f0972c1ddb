"""A server is frozen for 0.6 s, as by a snapshot. A password reset is sent to it. The client waits
0.1 s, leaves that connection in its pool, and saves a newer password on another server of the
site.

Expected: the newer password holds. Seen: only a freeze of a second is noticed, so the old reset
is stamped at the thaw and wins. The control's freeze lasts 1.5 s.

Cause: Pauses.look ignores a gap under SHORTEST_MILLIS, so Pipeline.Slot.requireWaiting lets the
write be stamped.
"""


from lib import FAULT, case, check, person
from restores_lib import overtaken_writes
from sites_lib import small_lab


@case
def main():
    with small_lab(3, entries=[person("ada")]) as lab:
        undone, turns = overtaken_writes(
            lab, 0.6 if FAULT else 1.5, lambda client: None
        )
    check(not undone, "an older write replaced a newer saved one")
    return f"the older password won in {undone} of {turns} turns"
