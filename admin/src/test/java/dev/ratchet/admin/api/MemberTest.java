package dev.ratchet.admin.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class MemberTest {
  @Test
  void aNameThatTwoServersHaveIsRefusedButAnAddressIsNot() {
    List<Member> twins =
        List.of(Member.of("a:1", "east", "name=twin"), Member.of("b:1", "east", "name=twin"));

    assertThatThrownBy(() -> Member.called("twin", twins, member -> member))
        .hasMessageContaining("several servers are called 'twin'");
    assertThat(Member.called("b:1", twins, member -> member)).contains(twins.getLast());
  }
}
