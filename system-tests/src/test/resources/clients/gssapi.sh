# shellcheck shell=bash
# Runs inside throwaway-host: starts a KDC, gives Ratchet its keytab, and signs in with tickets.
ldconfig
read -r first second </mnt/ports
base=dc=fernwood,dc=example
one=ldap://ldap1.fernwood.example:$first two=ldap://ldap2.fernwood.example:$second
admin=(-x -D "cn=admin,$base" -w "$(</mnt/admin-password)" -H "$one")
printf '127.0.0.1 %s\n' localhost "$(hostname)" ldap{1,2}.fernwood.example >/etc/hosts
echo '127.0.0.2 kdc.fernwood.example' >>/etc/hosts
printf 'SASL_NOCANON on\nTLS_CACERT /mnt/ca.crt\n' >/etc/ldap/ldap.conf
cat >/etc/krb5.conf <<END
[libdefaults]
default_realm = FERNWOOD.EXAMPLE
dns_lookup_kdc = false
dns_canonicalize_hostname = false
[kdcdefaults]
kdc_listen = 127.0.0.2:$first
kdc_tcp_listen = ""
[realms]
FERNWOOD.EXAMPLE = {
  kdc = 127.0.0.2:$first
}
END
cd /mnt || exit

# A server may say busy or unavailable after any pause, and has then done nothing.
once_taken() {
  local code
  while :; do
    code=0
    "$@" >out 2>err || code=$?
    grep -qE '\((51|52)\)$' out err || break
    sleep 0.1
  done
  cat out
  cat err >&2
  return $code
}

{
  kdb5_util create -s -P master
  kadmin.local addprinc -pw ann-password ann
  kadmin.local addprinc -pw locked-password locked
  for principal in ldap/ldap{1,2}.fernwood.example ldap/127.0.0.1 host/pc7.fernwood.example; do
    kadmin.local addprinc -randkey "$principal"
  done
  kadmin.local ktadd -k ldap.keytab ldap/ldap{1,2}.fernwood.example ldap/127.0.0.1
  kadmin.local ktadd host/pc7.fernwood.example
  krb5kdc
  once_taken ldapmodify "${admin[@]}" -f keytab.ldif
  once_taken ldapadd "${admin[@]}" -f host.ldif
} </dev/null >&2
until ldapsearch -x -H "$two" -s base -b '' + | grep -q GSSAPI; do sleep 0.1; done

try() {
  local label=$1 said
  shift
  said=$(once_taken ldapwhoami -Q -Y GSSAPI "$@") || said="refused $?"
  echo "$label: $said"
}

kinit locked <<<locked-password >&2
try disabled -H "$one"
kinit ann <<<ann-password >&2
try default -H "$one"
try 'other site' -H "$two"
try signed -H "$one" -O maxssf=1
try bare -H "$one" -O maxssf=0 -d 2 2>trace
try tls -H "ldap://127.0.0.1:$first" -ZZ
try 'as herself' -H "$one" -X u:ann
try 'as another' -H "$one" -X u:bo
once_taken ldapsearch -Q -Y GSSAPI -O maxbufsize=2000 -H "$one" -LLL -s base -b cn=schema + >in-frames
once_taken ldapsearch -x -H "$one" -LLL -s base -b cn=schema + >plain
echo "large answer: $(cmp in-frames plain && echo whole)"

sed "s#^ldap_uri.*#ldap_uri = $one, $two#; s#^krb5_server.*#&:$first#" sssd-gssapi.conf | install -D -m 600 /dev/stdin /etc/sssd/sssd.conf
sssd --interactive --logger=stderr --debug-level=6 </dev/null &>sssd.log &
printf '%s: files sss\n' passwd group >/etc/nsswitch.conf
echo 'hosts: files' >>/etc/nsswitch.conf
for _ in {1..300}; do
  getent passwd ann >/dev/null && getent group crowd >/dev/null && break
  sleep 0.2
done
echo "sssd: $(getent group crowd | cut -d: -f4 | tr , '\n' | grep -c .) in the crowd"

# A ticket is dated in whole seconds.
sleep 1
once_taken ldappasswd -Q -Y GSSAPI -H "$one" -s another-password
try 'after a change of password' -H "$one"
