"""No fault. Two clients raise one number 100 times each, on two servers of one site. (Control:
both use one server.)

Expected: every saved increment counts, once. One of the two servers may refuse them. Seen:
saved increments are lost.

Cause: ValueList.increment works out the sum on the server that takes the write, and
AttributeEditor.finish sends it as a replace. Of two concurrent sums the higher stamp wins.
"""


from lib import FAULT, Lab, MOD, case, check, person, together, user


@case
def main():
    with Lab(
        3,
        entries=[
            person(
                "next", objectClass=["inetOrgPerson", "shadowAccount"], shadowMax="0"
            )
        ],
        heap="512m",
        settings=["cache-size=64M"],
    ) as lab:
        clients = [lab.admin("s0"), lab.admin("s1" if FAULT else "s0")]
        saved = sum(
            together(
                lambda client: sum(
                    client.answer(MOD(user("next"), "increment", "shadowMax", "1")).code
                    == 0
                    for _ in range(100)
                ),
                clients,
            )
        )
        number = int(lab.settle()[user("next")]["shadowmax"][0])
    check(saved >= 100, "both servers refuse increments")
    check(number >= saved, "saved increments are lost")
    check(number <= 200, "increments count twice")
    return f"{saved} saved increments gave {number}"
