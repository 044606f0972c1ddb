# shellcheck shell=bash
# Prints the Debian packages that the tests need and this machine lacks, one a line.
missing_packages() {
  local package tool
  while read -r package tool; do
    [[ -e $tool ]] || PATH=$PATH:/usr/sbin command -v "$tool" >/dev/null || echo "$package"
  done <<'END'
ansible-core ansible-playbook
black black
btrfs-progs mkfs.btrfs
chromium chromium
chromium-driver chromedriver
curl curl
faketime faketime
gcc gcc
git git
haproxy haproxy
iproute2 ip
ldap-utils ldapsearch
maven mvn
mypy mypy
nftables nft
npm npm
prometheus promtool
pyflakes3 pyflakes3
python3-apt /usr/lib/python3/dist-packages/apt
python3-ldap /usr/lib/python3/dist-packages/ldap
python3-ldap3 /usr/lib/python3/dist-packages/ldap3
rsyslog-gnutls /var/lib/dpkg/info/rsyslog-gnutls.list
shellcheck shellcheck
slapd slapd
END
}
