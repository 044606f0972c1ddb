# Required: the .deb, on the machine that runs Ansible. It must be installed there too.
ratchet_package: ""
# Required: the site of each host.
ratchet_site: ""

# Where the machine that runs Ansible keeps the cluster secret, the authority and the administrator's first password.
ratchet_safe: "{{ inventory_dir }}/safe"

# Give this once, with -e, to found a new directory on that host.
ratchet_founder: ""
# The base DN of the new directory, or an LDIF file on the founder that it begins with.
ratchet_base: ""
ratchet_ldif: ""

# Give this with -e and --limit SITE to install ratchet_package over another version. It restarts those servers.
ratchet_upgrade: false

# Java and a time service. Leave out what you supply in another way.
ratchet_system_packages: [openjdk-25-jre-headless, chrony]

# An empty device, such as /dev/vdb, for an encrypted volume. Give it before the host's first run. See docs/encrypted-volume.md.
ratchet_volume: ""
# Where its key comes from, as one pin of Clevis: {tang: {url: "http://tang1", thp: THUMBPRINT}}, or {tpm2: {}}.
ratchet_volume_key: {}
ratchet_volume_packages: [clevis-luks, clevis-tpm2, e2fsprogs]

# More names for a host's certificate, such as a load balancer's.
ratchet_aliases: []

# The servers that a new one asks first.
ratchet_peers: "{{ (groups['ratchet'][:5] + ([ratchet_founder] if ratchet_founder else [])) | unique }}"

# More keys for a host's own file, such as {cache-size: 4G, token: qemu}. For those that all share, use "ratchet settings".
ratchet_config: {}

# How many seconds to wait for the cluster to be healthy. A new server first copies the whole directory.
ratchet_wait: 1800

# For the host of the group "ratchet_archive": the public key from "ratchet backup-key", on the machine that runs Ansible.
ratchet_archive_key: "{{ ratchet_safe }}/backup.pub"
# How far back a moment can be restored.
ratchet_archive_kept: 14d
