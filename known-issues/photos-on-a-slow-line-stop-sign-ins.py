"""Two sites of two, on a WAN line of 1 Mbit/s. Nothing fails. Small writes go on in site1, and a
client there saves ten photos of 200 KB. Users sign in on both servers of site1. It is a race,
so it is tried up to five times.

Expected: sign-ins go on. Seen: they get busy (51), after 2 s each, for as long as the photos
take to cross. The control leaves the line fast.

Cause: a small write of the mate leaves the site ahead of the photos and is acknowledged, but
lies BEHIND them in the other server's journal. That server's lease names the write, which it
cannot show until the photos are off site. The site does not count as cut off
after 650 ms, so nothing ends the wait.
"""

import collections
import os
import time
from lib import FAULT, SET, case, check, later, person, together, user
from sites_lib import Network, Writes, site, small_lab, steady


@case
def main():
    with small_lab(
        4, 2, [person(f"{p}{n}") for p in "ps" for n in range(10)]
    ) as lab, Network(lab, 2) as network:
        steady(lab)
        time.sleep(4)
        home, codes = site(lab, 1, 2), collections.Counter()
        for name in (home * 3)[:5]:
            steady(lab)
            client = lab.admin(name, timeout=90)
            with Writes(lab, home, 0.001):
                network.wan(mbit=1 if FAULT else 0, delay=0.005)
                time.sleep(0.5)
                photos = later(
                    client.many,
                    [
                        SET(user(f"p{n}"), jpegPhoto=os.urandom(200 << 10))
                        for n in range(10)
                    ],
                )
                began = time.time()
                while time.time() - began < (12 if codes[51] else 3):
                    time.sleep(0.2)
                    codes.update(
                        together(lambda server: lab.signs_in(server, user("s0")), home)
                    )
                network.wan()
                photos.result()
            if codes[51]:
                break
    check(set(codes) == {0}, "sign-ins fail though nothing has")
    return f"sign-ins by result code: {dict(codes)}"
