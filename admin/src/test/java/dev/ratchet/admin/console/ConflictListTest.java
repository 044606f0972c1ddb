package dev.ratchet.admin.console;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.write.fixture.TwoStores;
import org.junit.jupiter.api.Test;

class ConflictListTest extends TwoStores {
  private static final String MENTOR =
      "attributeTypes|attributeTypes: ( 1.2.3.4 NAME 'mentor' SUP distinguishedName )";

  @Test
  void anAttributeIsListedWhileItsDnValuesLackTheirDefinition() {
    east.save(modify("cn=schema", "add: " + MENTOR));
    exchange();
    west.save(
        modify(ANN, "add: objectClass|objectClass: extensibleObject|-|add: mentor|mentor: " + BOB));
    east.save(modify("cn=schema", "delete: " + MENTOR));
    exchange();
    assertThat(new ConflictList(east.directory).lostDefinitions())
        .singleElement()
        .asString()
        .contains("mentor");

    east.save(modify("cn=schema", "add: " + MENTOR));

    assertThat(new ConflictList(east.directory).lostDefinitions()).isEmpty();
    assertThat(east.values(ANN, "mentor")).containsExactly(BOB);
  }
}
