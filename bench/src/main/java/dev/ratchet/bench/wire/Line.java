package dev.ratchet.bench.wire;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.client.Dialer;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A bound link for a thread that waits for each answer. It costs a probe far less than the SDK. */
public final class Line implements AutoCloseable {
  private record Result(ResultCode code, String text) {}

  private static final Result DONE = new Result(ResultCode.SUCCESS, "");

  private final EventLoop loop;
  private final Duration timeout;

  // These two belong to the loop.
  private @Nullable Link link;
  private CompletableFuture<Result> awaited = new CompletableFuture<>();

  private Line(EventLoop loop, Duration timeout) {
    this.loop = loop;
    this.timeout = timeout;
  }

  public static Line open(EventLoops network, LDAPURL url) throws LDAPException {
    Dialer dialer = network.dialer();
    Line line = new Line(network.nextLoop(), dialer.timeout());
    try {
      line.await(line.timeout, () -> line.connect(network, url));
      line.call(
          request ->
              request
                  .bind(Utf8Buffer.of(dialer.bindDn()))
                  .password(Utf8Buffer.of(dialer.password())),
          _ -> {});
      return line;
    } catch (LDAPException e) {
      line.close();
      throw e;
    }
  }

  public void call(Consumer<RequestEncoder> encode, Consumer<ResponseView> onEntry)
      throws LDAPException {
    call(encode, onEntry, timeout);
  }

  /** Both handlers run on an event loop. Any result but success is thrown. */
  public void call(Consumer<RequestEncoder> encode, Consumer<ResponseView> onEntry, Duration limit)
      throws LDAPException {
    Link.Reply reply =
        new Link.Reply() {
          @Override
          public void entry(ResponseView entry) {
            onEntry.accept(entry);
          }

          @Override
          public void done(ResponseView result) {
            awaited.complete(
                new Result(ResultCode.valueOf(result.resultCode()), result.describe()));
          }
        };
    await(
        limit,
        () -> {
          Link open = Objects.requireNonNull(link);
          if (open.isClosed()) {
            lost("the connection is closed");
          } else {
            encode.accept(open.next());
            open.send(reply, null);
          }
        });
  }

  @Override
  public void close() {
    loop.execute(() -> Objects.requireNonNull(link).close());
  }

  private void connect(EventLoops network, LDAPURL url) {
    link = network.open(loop, new RequestEncoder(), url, () -> awaited.complete(DONE), this::lost);
  }

  private void lost(String why) {
    awaited.complete(new Result(ResultCode.SERVER_DOWN, why));
  }

  private void await(Duration limit, Runnable step) throws LDAPException {
    CompletableFuture<Result> next = new CompletableFuture<>();
    loop.execute(() -> {
      awaited = next;
      step.run();
    });
    Result silence = new Result(ResultCode.TIMEOUT, "no answer in time");
    Result result = next.completeOnTimeout(silence, limit.toMillis(), TimeUnit.MILLISECONDS).join();
    if (!result.code().equals(ResultCode.SUCCESS)) {
      throw new LDAPException(result.code(), result.text());
    }
  }
}
