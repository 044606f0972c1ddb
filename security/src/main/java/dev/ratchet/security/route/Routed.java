package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.SessionToken;
import dev.ratchet.write.request.WriteResult;
import org.jspecify.annotations.Nullable;

/** How a write's {@link Route} ended. */
public sealed interface Routed {
  Reply reply();

  /** Whether some server's audit log has the write. */
  boolean audited();

  /** This server has saved or refused it. */
  record Here(WriteResult result) implements Routed {
    @Override
    public Reply reply() {
      return Reply.of(result);
    }

    @Override
    public boolean audited() {
      return true;
    }
  }

  /**
   * The owner has saved or refused it, or it was refused as it was about to leave.
   *
   * @param owner a point in the owner's journal, once its answer has come back
   */
  record Answered(Reply reply, boolean audited, @Nullable SessionToken owner) implements Routed {
    public Answered(Reply reply, boolean audited) {
      this(reply, audited, null);
    }
  }

  /** It has no answer that this server could give. */
  enum Miss implements Routed {
    OUT_OF_REACH,
    /** The owner may well be in reach, and has done nothing. */
    TURNED_AWAY,
    /** This server does not show enough to judge the assertion's {@link LocalTerms}. */
    BEHIND,
    /** The owner may have made it. */
    UNANSWERED,
    /** The owner has saved it, but a read here could miss it. */
    UNSHOWN;

    @Override
    public Reply reply() {
      return switch (this) {
        case OUT_OF_REACH ->
            Reply.of(
                ResultCode.UNAVAILABLE,
                "one server makes all conditional writes and checks unique values, and it or most voters are out of reach; nothing was written");
        case TURNED_AWAY ->
            Reply.of(
                ResultCode.UNAVAILABLE,
                "the server that makes conditional writes cannot take this one now; nothing was written");
        case BEHIND ->
            Reply.of(
                ResultCode.BUSY,
                "this server is catching up with other servers' writes; nothing was written");
        case UNANSWERED -> Reply.unsure("the server that makes conditional writes did not answer");
        case UNSHOWN -> Reply.unsure("this site does not show the write yet");
      };
    }

    @Override
    public boolean audited() {
      return false;
    }
  }
}
