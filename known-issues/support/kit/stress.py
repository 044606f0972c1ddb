"""What the cases about large data, slow links, stalled disks and wrong clocks share."""

import os
import subprocess
import threading


def serve(lab, name, before=(), env={}):
    """Starts a lab's server as an operator would. `before` is a command to run it under."""
    with open(lab.dir / name / "log", "a") as log:
        process = subprocess.Popen(
            [
                *before,
                "./ratchet",
                "serve",
                "--config",
                lab.dir / name / "ratchet.conf",
            ],
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            env={
                **os.environ,
                "RATCHET_JAVA_OPTS": f"-Xmx{lab.heap} -XX:ActiveProcessorCount=2",
                **env,
            },
        )
    (lab.dir / name / "pid").write_text(str(process.pid))
    threading.Thread(target=process.wait, daemon=True).start()
