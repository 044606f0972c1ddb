package dev.ratchet.readonly.source;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.model.ByteWriter;
import dev.ratchet.readonly.link.Refused;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.Seal;

/**
 * A ticket is a full server's sealed note that a client has signed in. A read-only server can
 * neither read nor make one, so it can write only as those who gave it their passwords. Every full
 * server can open it, for that enrolment alone, and judges the sign-in anew at each use.
 */
final class Tickets {
  private final Seal seal;

  Tickets(Enrolment enrolment) {
    seal = new Seal(("ratchet-ticket/1 " + enrolment.sourceKey()).getBytes(US_ASCII));
  }

  byte[] seal(Caller caller) {
    ByteWriter plain = new ByteWriter();
    caller.write(plain);
    return seal.close(plain);
  }

  Caller open(byte[] ticket) throws Refused {
    return Caller.read(
        seal.open(ticket).orElseThrow(() -> Refused.notNow("no full server gave out that ticket")));
  }
}
