package dev.ratchet.admin.console;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.Auditor;
import dev.ratchet.security.Security;
import dev.ratchet.server.Server;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;

/** Writes what commands do into the audit log, and counts those that use the cluster secret. */
public final class CommandAudit {
  private final Server server;
  private final LongAdder withSecret = new LongAdder();

  public CommandAudit(Server server) {
    this.server = server;
  }

  /** {@code words} begin with the command's name. */
  public void command(String client, String actor, ResultCode result, String words, String note) {
    write("command", client, actor, result, words + "; " + note);
  }

  /** Before the change is made, so that a crash or a hang leaves a trace. */
  public void begun(String client, String actor, String words, String note) {
    write("command-begun", client, actor, ResultCode.SUCCESS, words + "; " + note);
  }

  /** An unattended command is not counted, or the alert would fire every night and be ignored. */
  public void secretUsed(String client, String actor, String words, boolean unattended) {
    if (!unattended) {
      withSecret.increment();
    }
    String mark = "; with the cluster secret" + (unattended ? ", unattended" : "");
    write("secret", client, actor, ResultCode.SUCCESS, words + mark);
  }

  public long commandsWithSecret() {
    return withSecret.sum();
  }

  /** A server at its gate has no log open, and that is where the commands of an emergency go. */
  private void write(
      String operation, String client, String actor, ResultCode result, String detail) {
    Optional<Auditor> open = server.security().map(Security::audit);
    Auditor log = open.orElseGet(() -> new Auditor(server.auditLog(), InstantSource.system()));
    log.recordCommand(operation, client, actor, result, detail);
    log.awaitLines();
    if (open.isEmpty()) {
      Thread.ofPlatform().name("audit-close").daemon().start(log::close);
    }
  }
}
