"""What the cases about layers share."""

import re

from kit.base import SET, forked


def mounts(lab, name):
    return len(re.findall(r"mounted \d+ layers", lab.log(name)))


def backlog(lab, name, people, count):
    """Saves so many small changes to these entries."""

    def write(half):
        client, own = lab.admin(name), people[half::2]
        client.save(
            (SET(own[n % len(own)], title=str(n)) for n in range(count // 2)), 250
        )

    with forked(write, [0, 1]) as results:
        results()
