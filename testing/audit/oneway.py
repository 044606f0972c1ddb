"""Cuts that lose packets in one direction, made in the audit's own network namespace."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from harness.lab import PEER_PORT_OFFSET
from moves import Moves

# All servers share an address, so one side is told from the other by its group.
GROUP = 64_000
POSSIBLE = os.access("/dev/loop-control", os.W_OK)  # Only the real root has groups.
MARK = f"""table ip audit {{
  chain out {{ type filter hook output priority 0; meta skgid {GROUP} ct state new ct mark set 1; }}
  chain in {{ type filter hook input priority 0; }}
}}"""


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class OneWay(Moves):
    def one_way_cuts(self) -> None:
        """A server or a site is not heard, hears nothing, cannot dial, or cannot be dialled."""
        site, others = self.site_and_rest()
        side = site if others and self.random.random() < 0.5 else [self.pick()]
        rest = [server for server in self.host.urls if server not in side]
        nft(MARK)
        wrapper = ["setpriv", f"--regid={GROUP}", "--keep-groups"]
        self.host.restart_under(wrapper, *side)
        ours, theirs = self._peer_ports(side), self._peer_ports(rest)
        our_calls = f"ct mark 1 tcp dport {theirs}"
        their_calls = f"ct mark 0 tcp dport {ours}"
        cuts = [
            [our_calls, f"ct mark 0 tcp sport {ours}"],
            [their_calls, f"ct mark 1 tcp sport {theirs}"],
            [our_calls],
            [their_calls],
        ]
        for packets in self.random.sample(cuts, len(cuts)):
            self.settler.barrier()
            with self._dropping(packets, side):
                self.wait(3, 9)
        nft("delete table ip audit")

    def _peer_ports(self, servers: list[str]) -> str:
        ports = (str(self.host.port(server) + PEER_PORT_OFFSET) for server in servers)
        return f"{{ {', '.join(ports)} }}"

    @contextmanager
    def _dropping(self, packets: list[str], side: list[str]) -> Iterator[None]:
        self.host.note_network(self.host.recorder.now(), [side])
        with self.host.event("one-way", ",".join(side), "; ".join(packets)):
            nft("\n".join(f"add rule ip audit in {rule} drop" for rule in packets))
            yield
        nft("flush chain ip audit in")
        self.host.note_network(self.host.recorder.now(), [])
