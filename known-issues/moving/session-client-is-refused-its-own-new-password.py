"""Two sites are cut apart. Ann changes her password through a `SessionClient` in one, and
hands the session on with token() and resume(). The new client has her new password, and
lists a server of the other site first and her own site's server as its fallback. It
reads her entry. (Control: no cut.)

Expected: the server that lacks the session's write says busy (51), and the client goes
on to the one that has it, as it does for any other write.

Today: the read throws invalidCredentials (49) at once, and no other server is tried. So
does every later call of that client while the cut lasts.

Cause: Dialer.connect binds without the session control, although servers honour it on a
bind. SessionClient.call takes the stale refusal as DECIDED.
"""

from kit.base import FAULT, Lab, case, check, person, user
from kit.following import java
from kit.specs import SMALL

PROGRAM = """
import com.unboundid.ldap.sdk.*;
import dev.ratchet.client.*;
import java.util.List;

public class Main {
  public static void main(String[] a) throws Exception {
    String ann = a[0], own = a[1], other = a[2];
    byte[] token;
    try (SessionClient first = new SessionClient(Servers.of(own), new Dialer(ann, "pw"))) {
      first.modify(ann, new Modification(ModificationType.DELETE, "userPassword", "pw"),
          new Modification(ModificationType.ADD, "userPassword", "a new password"));
      token = first.token();
    }
    Thread.sleep(1000);
    Servers both = new Servers(List.of(Servers.url(other)), List.of(Servers.url(own)));
    try (SessionClient next = new SessionClient(both, new Dialer(ann, "a new password"))) {
      next.resume(token);
      for (int call = 0; call < 5; call++) {
        try {
          next.read(ann, "cn");
          System.out.println(0);
        } catch (LDAPException e) {
          System.out.println(e.getResultCode().intValue());
        }
      }
    }
  }
}
"""


@case
def main():
    with Lab(4, sites=2, entries=[person("ann")], **SMALL) as lab:
        lab.split() if FAULT else lab.settle()
        codes = java(
            PROGRAM,
            user("ann"),
            *(f"ldap://127.0.0.1:{lab.ports[name]}" for name in ("s0", "s1")),
        ).split()
        check(
            set(codes) == {"0"}, f"the resumed session's reads get {', '.join(codes)}"
        )
    return f"{len(codes) - codes.count('0')} of {len(codes)} reads are refused"
