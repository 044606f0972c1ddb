"""A feed client asks for numSubordinates by name. A child is added, and the client refreshes.

Expected: its copy equals a search. Seen: the parent keeps its old count. The control asks for
hasSubordinates too.

Cause: Dependencies.onChildren looks for numSubordinates in the filter only, and
it can also be selected.
"""


from connectors_lib import Copy
from lib import ADD, ADMIN, FAULT, Lab, Stop, case, check, person


@case
def main():
    with Lab(
        2, entries=[person("ann")], heap="512m", settings=["cache-size=128M"]
    ) as lab:
        admin, copy = lab.admin(), Copy(
            attributes=["numSubordinates"] + ["hasSubordinates"] * (not FAULT)
        )
        for uid in "bob", "cy":
            admin.must(ADD(person(uid)))
            if copy.visit(lab.ports["s0"], ADMIN, lab.password):
                raise Stop("the feed does not answer")
        check(not (wrong := copy.differences(admin)), "the copy differs")
        return wrong
