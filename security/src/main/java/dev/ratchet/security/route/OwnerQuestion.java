package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.OwnerRequest;
import java.util.concurrent.CompletableFuture;

/** A {@link NumberCheck} on its way to the owner. With no answer, it does not hold. */
final class OwnerQuestion implements OwnerRequest {
  final CompletableFuture<Boolean> holds = new CompletableFuture<>();
  private final OwnerMail.Request mail;

  OwnerQuestion(OwnerMail.Request mail) {
    this.mail = mail;
  }

  @Override
  public byte[] encode() {
    return mail.encode();
  }

  /** The write was made by another server, which is the owner no more. */
  @Override
  public void runHere() {
    holds.complete(false);
  }

  @Override
  public void answered(byte[] answer) {
    holds.complete(OwnerMail.Answer.decode(answer).reply().code().equals(ResultCode.COMPARE_TRUE));
  }

  @Override
  public void failed(boolean mayHaveRun) {
    holds.complete(false);
  }
}
