"""Each server has its own credentials. s1's machine is snapshotted. Its data directory is
then emptied, and is filled again from the peers. A clone is discarded and removed,
which rotates the secret. `status --safe-to-revert s1` passes, and s1's machine is
reverted to its snapshot.

Expected: "one that is reverted to before the removal gets the new secret by itself"
(docs/secrets.md), so s1 serves within 45 s.

Today: s1 stays closed until someone copies cluster-secret.pem to it. The control does
not empty the data directory.

Cause: ServerKey lies in the data directory, so an empty, restored or cloned disk makes
a new one. RunSecrets.refused seals the secret only to the key in the address's newest
entry, which the snapshot does not have.
"""

from kit.base import DELETE, FAULT, SET, Stop, case, check, person, timed, until, user
from kit.reverts import (
    discard_a_clone,
    last_words,
    launch,
    lean_lab,
    machine_snapshot,
    on,
    put_machine_back,
    revert,
)
from kit.sites import steady


@case
def main():
    lab = lean_lab(3, entries=[person("ann"), person("leaver")])
    lab.options.append("--own-credentials")
    with lab:
        steady(lab)
        monday = machine_snapshot(lab, "s1")
        if FAULT:
            revert(lab, "s1", None)
        lab.admin("s1").must(SET(user("ann"), title="nurse"))
        discard_a_clone(lab, "s3")
        lab.admin("s0").must(DELETE(user("leaver")))
        if not until(
            lambda: on(lab, "s0", "status", "--safe-to-revert", "s1")[0] == 0, 40
        ):
            raise Stop("s1 is not safe to revert")

        put_machine_back(lab, "s1", monday)
        launch(lab, "s1")
        opened, seconds = timed(
            lambda: until(lambda: lab.signs_in("s1", user("ann")) == 0, 45, 0.2)
        )
        if check(opened, "the reverted server stays closed: " + last_words(lab, "s1")):
            check(
                lab.signs_in("s1", user("leaver")) == 49,
                "the reverted server does not refuse the deleted user",
            )
    return f"the reverted server {'serves' if opened else 'is still closed'} after {seconds:.0f} s"
