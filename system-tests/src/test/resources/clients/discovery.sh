# shellcheck shell=bash
# Runs inside throwaway-host: serves the zone in /mnt, and starts SSSD and HAProxy, which know only DNS.
ldconfig
address=$(</mnt/dns-address)
rm -f /etc/resolv.conf
echo "nameserver $address" >/etc/resolv.conf
cat - /mnt/ratchet.conf >/run/nsd.conf <<END
server:
    ip-address: $address
    username: ""
    database: ""
    pidfile: /run/nsd.pid
    zonelistfile: /run/zone.list
    xfrdfile: /run/xfrd.state
    rrl-ratelimit: 0
remote-control:
    control-enable: no
END
nsd -d -c /run/nsd.conf </dev/null &
nsd=$!
until getent hosts ip-127-0-0-1.ldap.fernwood.example; do
  sleep 0.1
done
/usr/sbin/haproxy -db -f /mnt/haproxy.cfg </dev/null &

install -D -m 600 /mnt/sssd.conf /etc/sssd/sssd.conf
printf '%s: files sss\n' passwd group >/etc/nsswitch.conf
echo 'hosts: files dns' >>/etc/nsswitch.conf
echo 'auth required pam_sss.so' >/etc/pam.d/trial
sssd --interactive --logger=stderr --debug-level=2 </dev/null &
until echo ann-password | pamtester trial ann authenticate; do
  sleep 0.5
done
touch /mnt/signed-in

# Debian's unit reloads NSD by this signal.
while sleep 0.2; do
  if rm /mnt/reload 2>/dev/null; then
    kill -HUP $nsd
  fi
done
