"""Makes the cluster's data: the import, which is kept for later runs, and the backlog."""

import shutil
import subprocess
import sys
from pathlib import Path

from rig import files
from rig.host import Words, must, say
from rig.options import Options
from rig.servers import Server, Servers


def hospital(options: Options) -> Words:
    return ["--entries", options.entries, *["--realistic"] * options.realistic]


def keys(options: Options) -> Words:
    return [] if options.zipf else ["--uniform"]


def claim(work: Path) -> None:
    """The rig deletes folders in it, so it must be empty or the rig's own."""
    work.mkdir(parents=True, exist_ok=True)
    results = work / "results.jsonl"
    if any(work.iterdir()) and not results.exists():
        sys.exit(f"{work} has other files; give --work a new folder")
    results.touch()


def copy_program(options: Options) -> None:
    if not (options.work / "jdk").exists():
        must("cp", "-a", options.jdk, options.work / "jdk")
    shutil.rmtree(options.work / "build", ignore_errors=True)
    must("cp", "-aH", options.checkout / "build", options.work / "build")


def import_once(servers: Servers) -> None:
    options, work = servers.options, servers.options.work
    note, wanted = work / "imported", " ".join(map(str, hospital(options)))
    if note.exists():
        if note.read_text() != wanted:
            sys.exit(f"{work} holds the hospital of {note.read_text()}")
        return
    say(f"importing {options.entries:,} entries")
    forget_cluster(servers)
    shutil.rmtree(work / "import", ignore_errors=True)
    generate = servers.tool("bench", "generate", *hospital(options))
    environment = servers.environment("-Xmx10g")
    ldif = servers.processes.start(
        "generate", generate, stdout=subprocess.PIPE, env=environment
    )
    must(
        *servers.tool("init", "--ldif", "/dev/stdin", "--data", work / "import"),
        *["--credentials", servers.credentials],
        *["--admin-password-file", servers.password_file],
        stdin=ldif.stdout,
        env=environment,
    )
    note.write_text(wanted)


def forget_cluster(servers: Servers) -> None:
    for server in servers.all:
        shutil.rmtree(server.home, ignore_errors=True)
    for name in ("snapshot", "recordings"):
        shutil.rmtree(servers.options.work / name, ignore_errors=True)
    for folder in (servers.credentials, f"{servers.credentials}-authority"):
        shutil.rmtree(str(folder), ignore_errors=True)


def certify(servers: Servers) -> None:
    names = ",".join(f"IP:{host}" for host in {server.host for server in servers.all})
    must(
        *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes".split(),
        *["-subj", "/CN=rig", "-addext", f"subjectAltName={names}", "-days", 365],
        *["-out", servers.certificate, "-keyout", servers.key],
    )


def found(servers: Servers) -> None:
    """Leaves a new cluster stopped. No file is shared across the link, or its cache would be."""
    import_once(servers)
    say("founding the cluster")
    forget_cluster(servers)
    certify(servers)
    imported, first = servers.options.work / "import", servers.sources[0]
    files.copy(imported, first.data)
    init = servers.tool("init", "--keep-entries", "--data", first.data)
    must(*init, "--credentials", servers.credentials, env=servers.environment(""))
    for server in servers.all[1:]:
        twin = imported if server in servers.far else first.data
        files.copy(first.data, server.data, twin)
    for server in servers.all:
        server.new_token()
    # The oldest are the voters, so the sources have a majority in a cut.
    voters = 2 * len(servers.sources) - 1
    servers.up(servers.all[:voters])
    servers.up(servers.all[voters:])
    servers.stop(servers.all)


def generate_backlog(servers: Servers) -> None:
    append_backlog(servers, servers.sources[0], servers.options.backlog, "backlog.json")


def append_backlog(
    servers: Servers, stopped: Server, changes: int, note: str, before: int = 0
) -> None:
    options = servers.options
    if changes:
        say(f"generating {changes:,} changes")
        must(
            *servers.tool("bench", "backlog", stopped.data),
            *[*hospital(options), *keys(options), "--changes", changes],
            *["--before", before] * bool(before),
            *["--out", options.work / note],
            env=servers.environment("-Xmx4g"),
        )
