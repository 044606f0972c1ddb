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

  @Test
  void aHostNameStandsForItsOnlyServerUnlessAnotherHasThatName() {
    Member alone = Member.of("ldap3:7389", "east", "");
    Member named = Member.of("b:1", "east", "name=c");
    List<Member> all =
        List.of(alone, named, Member.of("b:2", "east", ""), Member.of("c:1", "east", ""));

    assertThat(Member.called("LDAP3", all, member -> member)).contains(alone);
    assertThat(Member.called("c", all, member -> member)).contains(named);
    assertThat(Member.called("ldap", all, member -> member)).isEmpty();
    assertThatThrownBy(() -> Member.called("b", all, member -> member))
        .hasMessageContaining("b:1, b:2");
  }
}
