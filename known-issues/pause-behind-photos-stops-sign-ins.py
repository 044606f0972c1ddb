"""Two sites of three are linked by a WAN of 2 Mbit/s. Every server of one takes small writes, and
s2 takes 2 MB of photos. While those cross, each of the three is paused for 0.2 s. Up to three turns.

Expected: sign-ins go on. Seen: a server answers them with busy (51) until the photos have crossed.
The control pauses nothing.

Cause: a small write leaves the site ahead of the photos, but lies behind them in another server's
journal. Its writer waits for that server, until the pause makes Readers.leaveOut give up on it.
The write is then acknowledged, and that server can answer nothing before it shows it.
"""

import os
import signal
import time
from lib import BIND, FAULT, SET, case, check, later, person, together, user
from sites_lib import Network, Writes, site, small_lab, steady


def refusals(lab, name, photos):
    client, refused = lab.client(name), 0
    while not photos.done():
        refused += client.do(BIND(user("s0"), "pw")).code == 51
        time.sleep(0.02)
    return refused


def turn(lab, ours):
    with Writes(lab, ours, 0.01):
        time.sleep(1)
        photos = later(
            lab.admin("s2").many,
            [SET(user(f"u{n}"), jpegPhoto=os.urandom(100_000)) for n in range(20)],
        )
        for pid in map(lab.pid, ours if FAULT else []):
            time.sleep(0.7)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.2)
            os.kill(pid, signal.SIGCONT)
        return sum(together(lambda name: refusals(lab, name, photos), ours))


@case
def main():
    people = [person(f"{kind}{n}") for kind in "su" for n in range(20)]
    with small_lab(6, 2, people) as lab, Network(lab, 2) as network:
        network.wan(mbit=2, delay=0.01)
        steady(lab)
        time.sleep(5)
        for _ in range(3):
            if refused := turn(lab, site(lab, 0, 2)):
                break
    check(not refused, "sign-ins are refused")
    return f"{refused} sign-ins were refused, each after a wait of 2 s"
