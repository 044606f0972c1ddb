"""An archive beside the cluster: under reverts, as a witness, and as a restore's source."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import datetime, timezone

import copies
from moves import Moves


class Archived(Moves):
    _archive: subprocess.Popen[bytes] | None = None

    def archive_under_reverts(self) -> None:
        """Each server is reverted, so its source is. Then all start on its word alone."""
        if self.host.mixed:
            return
        with self._archiving():
            folder, image = self.host.root.parent / "archive", self.host.new_image()
            self._kill_archive()
            shutil.copytree(folder, image)
            self._start_archive()
            for server in sorted(self.host.urls):
                name = self.snapshot(server)
                self.wait()
                self.revert(server, name)
                self.settler.barrier()
            self._kill_archive()
            shutil.rmtree(folder)
            image.rename(folder)
            self._start_archive()
            self._kill_archive()
            self.host.lab("kill", *self.host.urls)
            with self.during("gated", "the archive is away", *self.host.urls):
                self.host.lab("start", *self.host.urls)
                self.await_advice(self.pick(), "Start or reconnect the archive")
            self._start_archive()
            self.settler.barrier()

    def archive_at_rest(self) -> None:
        """Every disk goes back unseen. They must stay closed, and lose nothing."""
        host, settler, source = self.host, self.settler, self.pick()
        with self._archiving():
            settler.barrier()
            before = settler.dump(source)
            moment = datetime.now(timezone.utc).isoformat(timespec="milliseconds")
            images = {server: host.image(server) for server in host.urls}
            settler.until(source, "save a photo", lambda c: c.ballast(b"archived").ok)
            settler.barrier()
            due = settler.dump(source)
            self._kill_archive()
            self._start_archive()
            host.lab("kill", *host.urls)
            for server, image in images.items():
                host.swap_blocks(server, image)
            with self.during("gated", "the archive has more", *host.urls):
                host.lab("start", *host.urls)
                self.await_advice(source, "restore --whole --archive")
                time.sleep(3)
                for server in host.urls:
                    settler.try_writes(server, 1)
            archive = ["--archive", str(host.root.parent / "archive")]
            copies.check_export(host, source, before, *archive, "--until", moment)
            start = host.recorder.now()
            host.lab("stop", *host.urls)
            for server in host.urls:
                host.swap(server, None)
                host.note("lost", server, start, "whole restore")
            config = str(host.config(source))
            host.must("restore", "--whole", *archive, "--config", config)
            host.lab("start", *host.urls)
            for server in host.urls:
                copies.compare(host, "archive", server, due, settler.dump(server))
            settler.barrier()

    @contextmanager
    def _archiving(self) -> Iterator[None]:
        try:
            self._start_archive()
            yield
        finally:
            self._kill_archive()
        self.host.must("archive", "--retire", "--lab", str(self.host.root))

    def _start_archive(self) -> None:
        """Returns once it has all that was saved."""
        home = self.host.root.parent
        words = ["archive", str(home / "archive"), "--lab", str(self.host.root)]
        with open(home / "archive.log", "ab") as log:
            begun = log.tell()
            self._archive = subprocess.Popen(
                [str(self.host.releases[0]), *words], stdout=log, stderr=log
            )
        in_step = lambda: b"In step" in (home / "archive.log").read_bytes()[begun:]
        self.settler.wait_for("", "have the archive in step", in_step)

    def _kill_archive(self) -> None:
        if self._archive:
            self._archive.kill()
            self._archive.wait()
