"""The faults. Each starts from a converged cluster, and stays within what
docs/guarantees.md and docs/operating.md say loses nothing."""

import time
from collections.abc import Callable
from contextlib import ExitStack

import oneway
import population as people
import power
import sickness
from archived import Archived
from backlogs import Backlogs
from changelog import ChangeLog
from client import Client
from clocks import Clocks
from damage import Damage
from moves import KEEP_TOKEN_OR_NOT
from operators import Operators
from record import WAITING, Op
from site_losses import SiteLosses
from sites import Sites
from small_disk import MIB, SmallDisk
from storm import Storm
from undo import Undo

CLONES = 2
RESERVE = 64 * MIB  # The default of min-free-space.
DISK_FULL = "the disk has less than min-free-space"


class Faults(
    Archived,
    Backlogs,
    ChangeLog,
    Clocks,
    Damage,
    Operators,
    power.Power,
    sickness.Sickness,
    SiteLosses,
    Sites,
    Undo,
):
    undetected_done = False

    def crash(self) -> None:
        servers = self.some()
        self.host.lab("kill", *servers)
        self.wait()
        self.host.lab("start", *servers)

    def crash_all(self) -> None:
        first = self.pick()
        self.host.lab("kill", *self.host.urls)
        with self.host.event("gated", first, "started alone"):
            self.host.lab("start", first)
            self.wait(2.5, 3)
        self.host.lab("start", *[s for s in self.host.urls if s != first])

    def pause(self) -> None:
        servers = self.some(self.pick())
        self.host.lab("pause", *servers)
        self.wait(1, 5)
        self.host.lab("resume", *servers)

    def freeze(self) -> None:
        """Writes queue up at a frozen server, for long or not. Some clients hang up."""
        server = self.pick()
        for long in (True, False):
            hasty = [self.settler.connected(server, "hasty") for _ in range(8)]
            patient = [self.settler.connected(server, WAITING) for _ in range(8 * long)]
            with self.host.paused(server):
                answers = [self._start_join(client) for client in hasty + patient]
                for client, answer in zip(hasty, answers):
                    client.close()
                    answer()
                self.wait(*((1.5, 3) if long else (0.05, 0.5)))
            for client, answer in zip(patient, answers[len(hasty) :]):
                answer()
                client.close()

    def _start_join(self, client: Client) -> Callable[..., Op]:
        return client.start_edit("join", people.MARKERS, client.name)

    def partition(self) -> None:
        with self.cut(*self.some(self.pick())):
            self.wait(1, 4)

    def revert_running(self) -> None:
        server = self.pick()
        name = self.snapshot(server)
        self.wait()
        with self.trouble(server):
            self.revert(server, name, *self.random.choice(KEEP_TOKEN_OR_NOT))

    def revert_back_and_forth(self) -> None:
        """To the first snapshot, then to one from the timeline that this abandoned."""
        server = self.random.choice(self.founders)
        newer = self.snapshot(server)
        self.wait()
        self.revert(server, "first")
        self.settler.serving(server)
        self.wait(0, 1)
        self.revert(server, newer, "--keep-token")

    def revert_alone(self) -> None:
        server = self.pick()
        name = self.snapshot(server)
        with self.cut(server), self.host.event("alone", server):
            self.settler.try_writes(server, 3)
            self.revert(server, name)
            with self.host.event("gated", server, "reverted and cut off"):
                self.wait(2.5, 3)

    def revert_in_minority(self) -> None:
        """The only other copy of its last writes is on a server that then crashes."""
        server = self.pick()
        witness = self.random.choice(self.host.status()[server]["witnesses"])
        if len(self.host.urls) == 2:
            return self.revert_running()
        name = self.snapshot(server)
        with self.cut(server, witness):
            self.wait()
            self.host.lab("kill", witness)
            self.revert(server, name)
        self.wait(2, 4)
        self.host.lab("start", witness)

    def witness_then_writer(self) -> None:
        writer = self.pick()
        witness = self.random.choice(self.host.status()[writer]["witnesses"])
        names = {server: self.snapshot(server) for server in (writer, witness)}
        if len(self.host.urls) == 2:
            self.revert(witness, names[witness])
            self.settler.barrier()
        else:
            with self.cut(writer, witness):
                self.wait()
                self.revert(witness, names[witness])
            self.settler.serving(witness)
            self.settler.safe_to_revert(writer)
        self.revert(writer, names[writer])

    def revert_two_when_safe(self) -> None:
        """A server and its witness at once, the way docs/operating.md prescribes."""
        if len(self.host.urls) < 4:
            return self.revert_running()
        server = self.pick()
        pair = [server, self.random.choice(self.host.status()[server]["witnesses"])]
        names = [self.snapshot(server) for server in pair]
        self.wait()
        with self.load.drained(*pair):
            self.settler.safe_to_revert(*pair)
            self.host.lab("kill", *pair)
        for server, name in zip(pair, names):
            self.revert(server, name)

    def restore_backup(self) -> None:
        server, backup = self.pick(), self.host.new_image()
        lab, source = str(self.host.root), self.pick(*self._other_release(server))
        self.host.must("backup", str(backup), "--lab", lab, "--server", source)
        self.wait()
        with self.stopped_and_lost(server, f"backup of {source}"):
            self.host.swap(server, None)
            self.host.restore(server, backup)
        backup.unlink()

    def _other_release(self, server: str) -> list[str]:
        """The servers whose files its program need not be able to open."""
        new = [s for s in self.host.urls if self.host.site(s) not in self.host.old]
        return [] if server in new else new

    def revert_voter_in_claims(self) -> None:
        """A restart drops a server's pools, so all claim anew as a voter reverts."""
        voter = self.random.choice(self.host.status()[self.pick()]["voters"])
        name = self.snapshot(voter)
        others = self.some(voter)
        self.host.lab("kill", *others)
        self.host.lab("start", *others)
        self.wait(0.2, 1.2)
        self.revert(voter, name)

    def stale_voter_decides(self) -> None:
        """A claim could reach a majority only if a voter that is behind voted."""
        before = self.host.status()
        voters = before[self.pick()]["voters"]
        if len(voters) < 3:
            return self.revert_voter_in_claims()
        order = self.random.sample(voters, len(voters))
        stale, claimant = order[0], order[1]
        dead = order[len(voters) // 2 + 1 :]
        image = self.host.image(stale) if self.random.random() < 0.6 else None
        self.wait()
        with self.host.event("lost", stale, "old disk" if image else "empty disk"):
            self.host.lab("kill", stale, claimant, *dead)
            self.host.swap(stale, image)
            self.host.new_token(stale)
        start = self.host.recorder.now()
        self.host.lab("start", stale, claimant)
        self.wait(4, 5)
        if self.host.status()[claimant]["voters"] == voters:
            detail = f"voters {voters}, dead {dead}, behind {stale}"
            self.host.note("gated", stale, start, detail)
            self.host.note("no-pool", claimant, start, detail)
        self.host.lab("start", *dead)

    def clone(self) -> None:
        self.retire()
        source = self.pick()
        old = self.random.random() < 0.5
        name = "first" if old else self.snapshot(source)
        self.wait()
        clones = [f"k{next(self._serial)}" for _ in range(CLONES)]
        start = self.host.recorder.now()
        self.host.lab("clone", f"{source}@{name}", *clones)
        for clone in clones:
            self.host.note("lost", clone, start, f"clone of {source}")

    def retire(self) -> None:
        """Clones die for good, one at a time, and an operator removes them."""
        for clone in [s for s in self.host.urls if s not in self.founders]:
            self.host.lab("kill", clone)
            self.host.urls = {s: u for s, u in self.host.urls.items() if s != clone}
            self.settler.barrier()
            self.host.must("remove", "--lab", str(self.host.root), clone)
            self.settler.barrier()

    def empty_disk(self) -> None:
        server = self.pick()
        with self.trouble(server), self.stopped_and_lost(server, "empty disk"):
            self.host.swap(server, None)

    def foreign_image(self) -> None:
        server = self.pick()
        unfit = {server, *self._other_release(server)}
        source = self.pick(*unfit) if len(unfit) < len(self.host.urls) else server
        image = self.host.image(source)
        self.wait()
        with self.trouble(server), self.stopped_and_lost(server, f"image of {source}"):
            self.host.swap(server, image)

    def live_token(self) -> None:
        for server in self.some(self.pick()):
            with self.host.event("lost", server, "token rewritten"):
                self.host.new_token(server)
            self.wait(0, 0.5)

    def all_tokens(self) -> None:
        """No server can tell this from a revert of all, so they wait for an operator."""
        if self.host.mixed:
            return self.live_token()
        servers = sorted(self.host.urls)
        with ExitStack() as frozen:
            for server in servers:
                frozen.enter_context(self.host.paused(server))
            for server in servers:
                with self.host.event("lost", server, "all tokens rewritten"):
                    self.host.new_token(server)
        with self.during("gated", "every token is new", *servers):
            self.wait(6, 7)
            self.await_advice(servers[0], "ratchet reopen")
        self.host.must("reopen", "--lab", str(self.host.root))

    def swap_while_paused(self) -> None:
        server = self.pick()
        image = self.host.image(server)
        self.wait()
        with self.host.paused(server), self.host.event("lost", server, "swapped"):
            self.host.swap(server, image)
            self.host.new_token(server)
            self.wait(0, 1)

    def torn_copy(self) -> None:
        server = self.pick()
        image = self.host.torn_image(server, self.random)
        pattern = self.random.choice(["nothing", "journal/*.log", "entries/*.sst"])
        files = sorted(image.glob(f"state-*/{pattern}"))
        if files:
            file = self.random.choice(files)
            content = file.read_bytes()
            file.unlink()
            file.write_bytes(content[: int(len(content) * self.random.random())])
        with self.stopped_and_lost(server, f"torn copy, {pattern} cut short"):
            self.host.swap(server, image)

    def crash_in_catch_up(self) -> None:
        server = self.random.choice(self.founders)
        told = len(self.host.log(server))
        self.revert(server, "first")
        for _ in range(2):
            deadline = time.monotonic() + 10
            while "begins" not in self.host.log(server)[told:]:
                if time.monotonic() > deadline:
                    break
                time.sleep(0.005)
            self.wait(0, 0.4)
            self.host.crash(server)
            told = len(self.host.log(server))
            self.host.lab("start", server)

    def full_disk(self) -> None:
        """The disk fills to below the server's reserve, or to the last byte."""
        server = self.pick()
        disk = SmallDisk(self.host, server)
        with self.stopped_and_lost(server, "moved to a small disk"):
            disk.move_in()
        for room in self.random.sample([0, MIB, 30 * MIB], 3):
            self.settler.barrier()
            writer = self.settler.connected(server)
            warnings = self.host.log(server).count(DISK_FULL)
            with self.host.event("away", server), disk.filled(room):
                # Its port closes 2 s after it has noticed, so one write is sent sooner.
                limit = self.host.recorder.now() + 2
                while self.host.recorder.now() < limit:
                    if self.host.log(server).count(DISK_FULL) > warnings:
                        break
                    time.sleep(0.05)
                start = self.host.recorder.now()
                if writer.ready():
                    self.settler.mark(writer)
                writer.close()
                self.wait(2, 2.5)
                self.settler.try_writes(server, 3)
                if len(self.host.urls) > 2 and self.random.random() < 0.5:
                    self.outrun(server)
                if disk.most_free < RESERVE:
                    self.host.note("full", server, start, f"{room} bytes free")
                if crashed := self.random.random() < 0.5:
                    self.host.crash(server)
                    self.host.lab("start", server)
                    self.wait(2, 3)
            if crashed:
                self.wait(2, 3)
                self.host.lab("start", server)  # It may have refused to start.
        self.settler.barrier()
        with self.stopped_and_lost(server, "moved back"):
            disk.move_out()

    def crash_in_export(self) -> None:
        server = self.pick()
        self.copy(server, "export", lambda: self.host.crash(server))
        self.host.lab("start", server)

    def storm(self) -> None:
        Storm(self).blow()

    def undetected_revert(self) -> None:
        """The server wakes beside only a witness that missed what the revert took.

        The guarantees cover one such revert, so later turns are ordinary ones.
        """
        if self.undetected_done:
            return self.revert_running()
        self.undetected_done = True
        server = self.pick()
        witness = self.random.choice(self.host.status()[server]["witnesses"])
        self.host.lab("partition", witness)
        self.wait(0.3, 0.6)
        image = self.host.image(server)
        self.wait(1, 2)
        with self.host.event("undetected", server):
            self.host.lab("kill", server)
            self.host.swap_blocks(server, image)
        if len(self.host.urls) > 2:
            self.host.lab("partition", f"{server},{witness}")
        self.host.lab("start", server)
        self.wait(5, 6)
        self.host.lab("heal")


Fault = Callable[[Faults], None]
FIRST: list[Fault] = [
    Faults.crash,
    Faults.crash_all,
    Faults.pause,
    Faults.freeze,
    Faults.partition,
    Faults.site_revert,
    Faults.site_wipe,
    Faults.site_cut_off,
    Faults.left_out,
    Faults.left_alone,
    Faults.outdated_pair,
    Faults.flip_in_table,
    Faults.flip_in_entry,
    Faults.flip_in_journal,
    Faults.flip_while_serving,
    Faults.flip_and_rebuild,
    Faults.revert_running,
    Faults.revert_back_and_forth,
    Faults.revert_alone,
    Faults.revert_in_minority,
    Faults.witness_then_writer,
    Faults.revert_two_when_safe,
    Faults.restore_backup,
    Faults.revert_voter_in_claims,
    Faults.stale_voter_decides,
    Faults.clone,
    Faults.empty_disk,
    Faults.foreign_image,
    Faults.live_token,
    Faults.swap_while_paused,
    Faults.torn_copy,
    Faults.crash_in_catch_up,
    Faults.long_catch_up,
    Faults.long_absence,
    Faults.struck_in_drain,
    Faults.struck_in_seeding,
    Faults.full_disk,
    Faults.crash_in_export,
    Faults.rolling_restart,
    Faults.storm,
    Faults.undetected_revert,
]
ALL = {fault.__name__.replace("_", "-"): fault for fault in FIRST}
# Drawn after the others, so that a seed keeps its order of those.
LATER: dict[str, Fault] = {
    "struck-in-sweep": Faults.struck_in_sweep,
    "struck-in-heal": Faults.struck_in_heal,
    "undelete": Faults.undelete,
    "cut-pair": Faults.cut_pair,
    "site-splits": Faults.site_splits,
    "all-tokens": Faults.all_tokens,
    "site-dwindles": Faults.site_dwindles,
    "half-site": Faults.half_site,
    "site-lost-in-cut": Faults.site_lost_in_cut,
    "site-lost-after-heal": Faults.site_lost_after_heal,
    "wrong-clocks": Faults.wrong_clocks,
    "memory-snapshot": Faults.memory_snapshot,
}
if oneway.POSSIBLE:
    LATER["one-way-cuts"] = Faults.one_way_cuts
if power.POSSIBLE:
    LATER["power-cuts"] = Faults.power_cuts
LATER["starved-servers"] = Faults.starved_servers
if oneway.POSSIBLE:
    LATER["lossy-servers"] = Faults.lossy_servers
if sickness.CAN_HANG:
    LATER["hung-disks"] = Faults.hung_disks
    LATER["hung-fetches"] = Faults.hung_fetches
LATER["archive-under-reverts"] = Faults.archive_under_reverts
LATER["disabled-operator"] = Faults.disabled_operator
LATER["change-log"] = Faults.change_log
ALL |= LATER
