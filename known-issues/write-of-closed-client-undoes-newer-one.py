"""A server is frozen for 0.6 s. A client pipelines a password reset and 3,000 small edits to it,
unbinds and closes. It then saves a newer password on another server of the site.

Expected: the reset, which was not stamped when its client closed, is not made. Seen: the unbind
and the close lie behind input that the server has not read yet, so the reset is stamped at the
thaw and wins. The control sends the reset alone.

Cause: RequestScheduler.takesRequests stops the reading at 256 waiting requests, so the unbind
is not seen and Pipeline.Slot.requireWaiting passes.
"""


from lib import FAULT, SET, case, check, person, user
from restores_lib import overtaken_writes
from sites_lib import small_lab


@case
def main():
    def give_up(client):
        for n in range(3000 * FAULT):
            client.send(SET(user(f"u{n % 300}"), title="x" * 100))
        client.close()

    with small_lab(
        3, entries=[person("ada")] + [person(f"u{n}") for n in range(300)]
    ) as lab:
        undone, turns = overtaken_writes(lab, 0.6, give_up)
    check(
        not undone, "the write of a client that had closed replaced a newer saved one"
    )
    return f"the older password won in {undone} of {turns} turns"
