package dev.ratchet.admin;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.Auditor;
import dev.ratchet.security.access.ReadTrail;

/** Puts what one HTTP request has read into the audit log, before its answer leaves. */
record ReadLines(ReadTrail trail, Auditor log, String base, String how) implements AutoCloseable {
  /** For an answer that leaves in parts. */
  void begin() {
    if (trail.owesLine()) {
      trail.reportBeginning(base, how);
      log.awaitLines();
    }
  }

  @Override
  public void close() {
    if (trail.report("search", base, ResultCode.SUCCESS, how)) {
      log.awaitLines();
    }
  }
}
