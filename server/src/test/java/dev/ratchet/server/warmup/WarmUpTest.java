package dev.ratchet.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.ldap.settings.LdapSettings.TlsFiles;
import dev.ratchet.schema.Dn;
import dev.ratchet.server.setup.Credentials;
import dev.ratchet.server.setup.Founding;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that is refused would leave the code behind its refusal cold. */
final class WarmUpTest {
  @Test
  void everyRequestSucceedsAgainAndAgain() throws Exception {
    assertThat(
            ScratchDirectory.play(
                null, made -> made < 3 * Script.USERS ? ScratchDirectory.MOST_AT_ONCE : 0))
        .containsExactly(ResultCode.SUCCESS_INT_VALUE);
  }

  @ParameterizedTest
  @CsvSource({"1000000, 2, true", "1000000, 1, false", "1000, 2, false"})
  void itOutlastsTheGateOnlyWhereOthersCanServeManyClients(
      long entries, int mates, boolean goesOn) {
    WarmUp warmUp = new WarmUp(WarmUp.Terms.USUAL);
    warmUp.portOpened(entries, () -> CompletableFuture.completedFuture(mates));
    assertThat(warmUp.isUnderWay()).isEqualTo(goesOn);
  }

  @Test
  void andSoItDoesOverTls(@TempDir Path folder) throws Exception {
    Path credentials = folder.resolve("credentials");
    new Founding(
            folder.resolve("data"),
            credentials,
            folder.resolve("password"),
            List.of("ldap.example"),
            null,
            List.of(),
            Dn.of("o=ward"),
            Strictness.NONE)
        .run(_ -> {});
    TlsFiles certificate =
        new TlsFiles(
            credentials.resolve(Credentials.CERTIFICATE), credentials.resolve(Credentials.KEY));
    assertThat(ScratchDirectory.play(certificate, made -> made < 2 ? 1 : 0))
        .containsExactly(ResultCode.SUCCESS_INT_VALUE);
  }
}
