package dev.ratchet.reconcile.follow;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.reconcile.follow.Relistings.Difference;
import dev.ratchet.reconcile.follow.Relistings.Version;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RelistingsTest {
  private static final UUID ANN = new UUID(0, 1);
  private static final Difference NONE = new Difference(List.of(), true);
  private static final Difference OF_ANN = new Difference(List.of(ANN), true);

  private final Relistings relistings = new Relistings();

  @BeforeEach
  void listAnn() throws Exception {
    relistings.noteStored(ANN, new Entry("dn: cn=ann", "sn: A", "userPassword: old"));
  }

  @Test
  void onlyAChangedEntryIsNamed() throws Exception {
    assertThat(list("dn: cn=ann", "sn: A", "userPassword: old")).isEqualTo(NONE);
    assertThat(list("dn: cn=ann", "sn: A", "userPassword: new")).isEqualTo(OF_ANN);
    assertThat(list("dn: cn=ann", "sn: A", "userPassword: new")).isEqualTo(NONE);
    assertThat(relistings.compare(Map.of())).isEqualTo(OF_ANN);
  }

  @Test
  void aDeleteThatWasToldIsNotNamedAgain() {
    relistings.noteDeleted(ANN);
    assertThat(relistings.compare(Map.of())).isEqualTo(NONE);
  }

  @Test
  void aPasswordThatVanishesByItselfIsKeptAndProvesNothing() throws Exception {
    assertThat(list("dn: cn=ann", "sn: A")).isEqualTo(new Difference(List.of(), false));
    assertThat(list("dn: cn=ann", "sn: A", "userPassword: old")).isEqualTo(NONE);
  }

  private Difference list(String... ann) throws Exception {
    return relistings.compare(Map.of(ANN, Version.of(new Entry(ann))));
  }
}
