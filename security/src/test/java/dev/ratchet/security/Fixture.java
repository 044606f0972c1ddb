package dev.ratchet.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * A real store behind {@link Security}. Writes are the administrator's unless they name a caller.
 */
final class Fixture extends WritableStore {
  final Security security;
  final Path auditFile;
  final Caller admin;

  Fixture(Path folder) throws Exception {
    this(folder, 1, null);
  }

  Fixture(Path folder, int number, Fixture original) throws Exception {
    super(folder, number, original, ReadAccess::secret);
    auditFile = folder.resolve("audit" + number);
    security = new Security(directory, writer, core, SiteHelp.NONE, auditFile);
    admin = signIn(ADMIN);
  }

  BindResult bind(String dn, String password) {
    return security.bind(dn, password.getBytes(UTF_8), "127.0.0.1").join();
  }

  boolean signsIn(String dn, String password) {
    return bind(dn, password).code().equals(ResultCode.SUCCESS);
  }

  /** Sends that many different wrong passwords at once. */
  void guess(String dn, int count) {
    guess(dn, 0, count);
  }

  void guess(String dn, int first, int count) {
    var guesses =
        IntStream.range(first, first + count)
            .mapToObj(i -> security.bind(dn, ("guess " + i).getBytes(UTF_8), "127.0.0.1"))
            .toList();
    assertThat(guesses)
        .allMatch(guess -> guess.join().code().equals(ResultCode.INVALID_CREDENTIALS));
  }

  Caller signIn(String dn) {
    BindResult result = bind(dn, "pw");
    assertThat(result.code()).isEqualTo(ResultCode.SUCCESS);
    return result.caller();
  }

  CompletableFuture<WriteResult> start(Caller caller, String ldif, WriteOptions options) {
    try {
      return security.write(caller, parse(ldif), options);
    } catch (LDAPException e) {
      return CompletableFuture.completedFuture(WriteResult.refused(e, directory.seenUsn()));
    }
  }

  int code(Caller caller, String ldif) {
    return start(caller, ldif, WriteOptions.NONE).join().code().intValue();
  }

  @Override
  public CompletableFuture<WriteResult> start(String ldif, WriteOptions options) {
    return start(admin, ldif, options);
  }

  @Override
  public void close() throws IOException {
    security.close();
    super.close();
  }
}
