#cloud-config
# Makes a new Debian 13 or Ubuntu machine a server of a running cluster. Change the site and the peers below.
#
# Any program on a machine may be able to read its user data, so this file holds no secret. Attach a disk with the
# label RATCHET, and take it away after the first boot. It has the package, cluster-secret.pem, and the three files
# that "ratchet certificate" issues for this machine's name. See docs/fleet.md.
packages: [openjdk-25-jre-headless, chrony]

write_files:
  - path: /etc/ratchet/ratchet.conf
    content: |
      site = south
      peers = ldap1.example.org:7389, ldap2.example.org:7389, ldap4.example.org:7389
      token = auto
      address = :7389
      data = /var/lib/ratchet/data
      credentials = /etc/ratchet/credentials
      audit-log = /var/log/ratchet/audit.log
      ldaps-listen = 0.0.0.0:636
      tls-certificate = credentials/ldap.crt
      tls-key = credentials/ldap.key

runcmd:
  - set -e
  - mount --mkdir -o ro LABEL=RATCHET /root/ratchet
  - apt-get install -y --no-install-recommends /root/ratchet/ratchet.deb
  - env -C /root/ratchet install -o ratchet -g ratchet -m 600 cluster-secret.pem ca.crt ldap.crt ldap.key /etc/ratchet/credentials
  - umount /root/ratchet
  - systemctl enable --now ratchet
