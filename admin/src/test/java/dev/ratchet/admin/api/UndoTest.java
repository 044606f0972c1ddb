package dev.ratchet.admin.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.platform.Json;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import java.util.List;
import org.junit.jupiter.api.Test;

class UndoTest {
  @Test
  void valuesAsRelease040SendsThemAreReadWhole() {
    byte[] json = "{\"name\":\"member\",\"base64\":[],\"uuids\":[\"u\"]}".getBytes(UTF_8);
    CopiedValues values = Json.read(CopiedValues.class, json);

    assertThat(values.uuids()).containsExactly("u");
    assertThat(values.lateUuids()).isEmpty();
    assertThat(values.waiting()).isEmpty();
  }

  @Test
  void aLongValueTravelsWithItsStoredForm() {
    CopiedValues sent =
        CopiedValues.of("memberURL", List.of(new byte[100_000])).waitingAs(_ -> new byte[3]);
    CopiedValues read = Json.read(CopiedValues.class, Json.write(sent));
    assertThat(read.waitingFormOf(read.base64().getFirst())).isEqualTo("AAAA");
  }
}
