# shellcheck shell=bash
# Runs inside throwaway-host: serves an empty base in 389 Directory Server, on the port in /mnt/port.
ldconfig
export PATH=/usr/sbin:/usr/bin
id dirsrv &>/dev/null || useradd --system --user-group dirsrv
mount -t tmpfs tmpfs /dev/shm
mkdir -p /run/lock /var/lib/dirsrv /var/log/dirsrv
sed -i 's/^with_systemd.*/with_systemd = 0/' /usr/share/dirsrv/inf/defaults.inf
sed -i 's/^nsslapd-port:.*/&\nnsslapd-listenhost: 127.0.0.1/' /usr/share/dirsrv/data/template-dse.ldif
cat >/run/server.inf <<END
[general]
full_machine_name = localhost
strict_host_checking = False
systemd = False
selinux = False
[slapd]
instance_name = old
port = $(</mnt/port)
self_sign_cert = False
root_password = Old-pw-12345!
[backend-userroot]
suffix = dc=fernwood,dc=example
create_suffix_entry = True
END
dscreate from-file /run/server.inf </dev/null
touch /mnt/ready
exec sleep infinity
