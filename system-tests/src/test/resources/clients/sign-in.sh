# shellcheck shell=bash
# Runs inside throwaway-host: starts the client whose configuration is in /mnt, and signs in.
ldconfig
if [[ -e /mnt/sssd.conf ]]; then
  module=sss
  install -D -m 600 /mnt/sssd.conf /etc/sssd/sssd.conf
  sssd --interactive --logger=stderr --debug-level=2 </dev/null >&2 &
else
  module=ldap
  install -m 600 /mnt/nslcd.conf /etc/nslcd.conf
  mkdir -p /run/nslcd
  useradd --system nslcd || true
  chown nslcd /run/nslcd
  nslcd --nofork </dev/null >&2 &
fi
printf '%s: files '$module'\n' passwd group >/etc/nsswitch.conf
printf '%s required pam_'$module'.so\n' auth account password >/etc/pam.d/trial

# Root may change anyone's password, so the trials run as the user.
pam() {
  local user=$1 action=$2
  shift 2
  if printf '%s\n' "$@" | setpriv --reuid "$(id -u "$user")" pamtester trial "$user" "$action" >&2; then
    echo "$user $action $*: accepted"
  else
    echo "$user $action $*: refused"
  fi
}

for _ in {1..300}; do
  getent passwd ann >/dev/null && break
  sleep 0.2
done
getent passwd ann
getent passwd 5002
echo "groups: $(id -Gn ann | tr ' ' '\n' | sort | xargs)"
echo "nurses: $(getent group nurses | cut -d: -f4 | tr , '\n' | sort | xargs)"
getent passwd nobody-here || echo "no such user"
[[ $module == ldap ]] || sss_ssh_authorizedkeys ann
pam ann authenticate wrong
pam ann authenticate ann-password
pam ann acct_mgmt
pam locked authenticate locked-password
pam "$module" chauthtok old-password new-password-1 new-password-1
pam "$module" authenticate new-password-1
