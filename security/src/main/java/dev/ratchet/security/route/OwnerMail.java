package dev.ratchet.security.route;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.SessionToken;
import dev.ratchet.security.policy.Caller;
import org.jspecify.annotations.Nullable;

/** What a server and the owner send each other about one write. */
final class OwnerMail {
  private OwnerMail() {}

  /**
   * A write.
   *
   * @param seen all that the client may have read, and its earlier writes
   * @param message the request and its controls, as the client sent them, or a {@link
   *     dev.ratchet.write.request.ServerWrite}
   * @param judged set if its assertion has {@link LocalTerms}
   * @param arrivedMillis the write's date in the cluster's time
   * @param forwardId see {@link dev.ratchet.write.request.Requester#forwardId}
   */
  record Request(
      SessionToken seen,
      Caller caller,
      byte[] message,
      @Nullable JudgedAssertion judged,
      long arrivedMillis,
      long forwardId) {

    static Request decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      var _ = in.bytes();
      long arrived = in.varLong();
      long forwardId = in.varLong();
      return new Request(
          SessionToken.decode(in.bytes()),
          Caller.read(in),
          in.bytes(),
          in.hasMore() ? JudgedAssertion.read(in) : null,
          arrived,
          forwardId);
    }

    byte[] encode() {
      // The first field is unused.
      ByteWriter out =
          new ByteWriter().bytes(new byte[0]).varLong(arrivedMillis).varLong(forwardId);
      caller.write(out.bytes(seen.encode()));
      out.bytes(message);
      if (judged != null) {
        judged.write(out);
      }
      return out.toArray();
    }
  }

  /**
   * The owner's answer.
   *
   * @param seen includes the write, or all that its refusal rests on
   * @param caller as the request left it, which may be with a new password
   * @param audited whether the owner's audit log has the request
   * @param outdated nothing was written, and the sender must judge the assertion again
   */
  record Answer(SessionToken seen, Caller caller, boolean audited, boolean outdated, Reply reply) {
    static Answer decode(byte[] bytes) {
      ByteReader in = new ByteReader(bytes);
      return new Answer(
          SessionToken.decode(in.bytes()), Caller.read(in), in.flag(), in.flag(), Reply.read(in));
    }

    byte[] encode() {
      ByteWriter out = new ByteWriter().bytes(seen.encode());
      caller.write(out);
      reply.write(out.flag(audited).flag(outdated));
      return out.toArray();
    }
  }
}
