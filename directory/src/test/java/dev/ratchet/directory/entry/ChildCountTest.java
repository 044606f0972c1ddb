package dev.ratchet.directory.entry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ChildCountTest {
  @TempDir Path temp;

  @Test
  void neighboursThatHaveLeftDoNotCountAndNewcomersDo() throws IOException {
    Stream<String> staff = IntStream.range(0, 200).mapToObj(i -> "cn=c" + i + ",ou=a,dc=x");
    try (Fixture store =
        Fixture.of(
            temp,
            Stream.concat(Stream.of("ou=a,dc=x", "ou=b,dc=x"), staff).toArray(String[]::new))) {
      long unit = store.id("ou=a,dc=x");
      for (int i = 0; i < 200; i += 10) {
        String rdn = "cn=c" + i;
        store.write(Fixture.rename(store.id(rdn + ",ou=a,dc=x"), store.id("ou=b,dc=x"), rdn));
      }
      store.write(Fixture.add(Fixture.id(1), unit, "cn=new"));

      for (int max : new int[] {1, 63, 64, 65, 180, 181, 182, 200, 1000}) {
        assertThat(store.directory.published().tree().countChildren(unit, max))
            .isEqualTo(Math.min(max, 181));
      }
    }
  }
}
