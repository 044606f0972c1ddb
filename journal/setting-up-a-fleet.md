# Setting up a fleet

## The problem

The only guide had four steps by hand for three hosts, and left the same certificate and key on all of them.

## Choices

| Question | Choice, and what lost |
|---|---|
| Who founds? | A host that is named on the command line, and only while the admin machine's safe has no secret. Taking the inventory's first host would found a second, empty cluster when that machine is rebuilt. |
| Whose secret wins? | The server's. The role copies only what is missing, since a rotation rewrites the file and a plain copy would put the old one back. |
| What restarts a server? | Nothing in the role. A handler would restart all at once, and `maintain` knows the safe waves. An upgrade needs its own flag for the same reason. |
| Shared settings as variables? | No. They would have two sources, and a stale inventory would undo an operator's change. |
| The secret in cloud-init's user data? | No, since any local program may read that. It comes on a disk of its own. |

## The test

It runs the guide's own commands, with the real package, `apt` and Ansible. Each machine is an overlay of the test's host, with its own name and network.
Small scripts stand in for `ssh` and `systemctl`, and for cloud-init, whose files and commands are carried out. So the unit has not run under systemd there, nor the example under cloud-init, and no Java is installed.

Following the first draft found two mistakes. The token came last in the guide, but a server without one does not start, so the role now checks it before founding.
And `status --check` on a new host passed before that host had joined, because its peers answered for it. It now requires the host's own server.
