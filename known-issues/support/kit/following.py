"""What the cases on `ratchet follow`, the feed and sessions under faults share: a line of limited speed, and the Java client."""

import subprocess
import time

from kit.base import Client, Stop, temp, until, user

FOLLOWING = {"heap": "384m", "settings": ["cache-size=32M", "fast-hashes=keep"]}


def may_switch(command, seconds):
    """Waits as step 5 of docs/cutover.md says: until the last line says "In step" and has stood for 15 seconds."""
    return until(
        lambda: command.in_step() and time.time() - command.file.stat().st_mtime > 15,
        seconds,
    )


def java(source, *arguments):
    """Runs a class `Main` with the checkout's libraries, and returns what it printed."""
    (file := temp() / "Main.java").write_text(source)
    launcher = '. build/lib/find-java.sh && find_java java && exec "$java_home/bin/java" -cp "build/lib/*" "$@"'
    done = subprocess.run(
        ["bash", "-c", launcher, "java", file, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=200,
    )
    if done.returncode:
        raise Stop("the Java program failed: " + done.stderr[:300])
    return done.stdout


def wrong_sign_ins(lab, old, tries):
    """In words, those of these (uid, password) that Ratchet answers otherwise than the old server."""
    at = lambda port: [
        Client(port, user(uid), password).code == 0 for uid, password in tries
    ]
    return [
        f"{uid} with '{password}' {'signs in' if ours else 'is refused'}"
        for (uid, password), ours, theirs in zip(
            tries, at(lab.ports["s0"]), at(old.port)
        )
        if ours != theirs
    ]
