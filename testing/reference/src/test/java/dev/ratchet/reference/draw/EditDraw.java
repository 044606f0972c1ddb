package dev.ratchet.reference.draw;

import static dev.ratchet.reference.model.Attribute.CN;
import static dev.ratchet.reference.model.Attribute.COUNTER;
import static dev.ratchet.reference.model.Attribute.DESCRIPTION;
import static dev.ratchet.reference.model.Attribute.DISABLED;
import static dev.ratchet.reference.model.Attribute.DISPLAY_NAME;
import static dev.ratchet.reference.model.Attribute.END;
import static dev.ratchet.reference.model.Attribute.MAIL;
import static dev.ratchet.reference.model.Attribute.MANAGER;
import static dev.ratchet.reference.model.Attribute.MEMBER;
import static dev.ratchet.reference.model.Attribute.MEMBER_END;
import static dev.ratchet.reference.model.Attribute.MEMBER_UID;
import static dev.ratchet.reference.model.Attribute.OU;
import static dev.ratchet.reference.model.Attribute.PASSWORD;
import static dev.ratchet.reference.model.Attribute.SEE_ALSO;
import static dev.ratchet.reference.model.Attribute.SSH_KEY;
import static dev.ratchet.reference.model.Attribute.START;
import static dev.ratchet.reference.model.Attribute.UID;
import static dev.ratchet.reference.model.Attribute.UNIQUE_MEMBER;

import dev.ratchet.reference.model.AccountNames;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.View;
import java.util.List;
import java.util.stream.Stream;

/** Draws the edits of one entry, mostly ones that its server will take. */
final class EditDraw {
  private final Dice dice;
  private final View view;
  private final String entry;

  EditDraw(Dice dice, View view, String entry) {
    this.dice = dice;
    this.view = view;
    this.entry = entry;
  }

  static List<Attribute> attributesOf(Kind kind) {
    return switch (kind) {
      case PERSON ->
          List.of(
              UID,
              MAIL,
              DESCRIPTION,
              DISPLAY_NAME,
              COUNTER,
              MANAGER,
              SEE_ALSO,
              SSH_KEY,
              PASSWORD,
              DISABLED,
              START,
              END,
              Attribute.LOCKED,
              Attribute.SECRET,
              Attribute.DRIFT,
              Attribute.HOURS,
              Attribute.LOGON_NAME,
              Attribute.PRINCIPAL,
              Attribute.WARD);
      case UNIT -> List.of(OU, DESCRIPTION, SEE_ALSO);
      case GROUP ->
          List.of(
              CN,
              MEMBER,
              MEMBER_END,
              UNIQUE_MEMBER,
              MEMBER_UID,
              SEE_ALSO,
              Attribute.OWNER,
              Attribute.GROUP_TYPE);
      case DYNAMIC_GROUP -> List.of(Attribute.URL);
      case ACCESS_RULE, READ_RULE -> List.of(MEMBER, MEMBER_END);
      case POLICY -> List.of(MEMBER, MEMBER_END, Attribute.MAX_IDLE);
      case UNIQUE_RULE, AUDIT_RULE, CROWD -> List.of();
    };
  }

  static List<String> namesOf(Attribute attribute) {
    return switch (attribute) {
      case UID -> List.of("ann", "bob", "dan", "eve", "Ann");
      case OU -> List.of("icu", "lab", "east", "ICU");
      default -> List.of("nurses", "staff", "night", "Staff");
    };
  }

  /** For an add. */
  String first(Attribute attribute) {
    return "+" + attribute + "=" + fresh(attribute);
  }

  /** Only the owner makes {@code conditional} ones. */
  String edit(Attribute attribute, boolean conditional) {
    if (attribute == MEMBER_END && dice.oneIn(3)) {
      String member = anyEntry();
      return "+member=%s +%s=%d@%s".formatted(member, attribute, laterHour(), member);
    } else if (attribute == COUNTER && conditional && dice.oneIn(2)) {
      return "^" + attribute + "=1";
    }
    boolean single = attribute.merging == Attribute.Merging.SINGLE;
    return switch (dice.below(conditional ? 10 : 9)) {
      case 0, 1, 2 -> (single ? "=" : "+") + attribute + "=" + fresh(attribute);
      case 3, 4, 5 -> "-" + attribute + "=" + held(attribute);
      case 6 -> "=" + attribute + "=" + (single ? fresh(attribute) : several(attribute));
      case 7 -> dice.pick(List.of("-", "=")) + attribute;
      case 8 -> "+" + attribute + "=" + (single ? fresh(attribute) : several(attribute));
      default -> "-%1$s=%2$s +%1$s=%3$s".formatted(attribute, held(attribute), fresh(attribute));
    };
  }

  String condition(Attribute attribute) {
    return "?" + attribute + (view.values(entry, attribute).isEmpty() ? "" : "=" + held(attribute));
  }

  private String several(Attribute attribute) {
    Stream<String> values = Stream.of(held(attribute), fresh(attribute), held(attribute));
    return String.join("|", values.distinct().toList());
  }

  private String held(Attribute attribute) {
    List<String> held =
        view.values(entry, attribute).values().stream()
            .map(cell -> cell.spellings().getFirst())
            .filter(value -> !value.contains(" "))
            .toList();
    return held.isEmpty() || dice.oneIn(8) ? fresh(attribute) : dice.pick(held);
  }

  private String fresh(Attribute attribute) {
    return switch (attribute) {
      case UID, CN, OU -> dice.pick(namesOf(attribute));
      case COUNTER -> String.valueOf(dice.below(4));
      case MANAGER, SEE_ALSO, MEMBER, UNIQUE_MEMBER, OWNER ->
          dice.oneIn(4) ? anyName() : anyEntry();
      case MEMBER_END -> laterHour() + "@" + anyMember();
      case PASSWORD -> "pw" + (1 + dice.below(3));
      case DISABLED -> dice.oneIn(4) ? "FALSE" : "TRUE";
      case LOCKED -> dice.pick(List.of("000001010000Z", "0000010100Z"));
      case HOURS -> dice.pick(List.of("U", "j"));
      case LOGON_NAME -> dice.pick(namesOf(UID));
      case PRINCIPAL -> dice.pick(namesOf(UID)) + "@" + AccountNames.DOMAIN;
      case SECRET -> dice.pick(List.of("one", "two"));
      case DRIFT -> dice.pick(List.of("0", "3"));
      case GROUP_TYPE -> dice.pick(List.of(Attribute.MAILING_LIST, "-2147483646"));
      case MAX_IDLE -> String.valueOf(3600 * SignIns.MAX_IDLE_HOURS);
      case URL -> dice.pick(List.of("u3?description=x", "u1?description=x", "base?manager=p1"));
      case START, END -> String.valueOf(view.hour + dice.below(3));
      default -> dice.pick(List.of("x", "y", "z", "X"));
    };
  }

  private int laterHour() {
    return view.hour + 1 + dice.below(3);
  }

  private String anyMember() {
    String member = held(MEMBER);
    return member.contains(",") ? anyEntry() : member;
  }

  String anyEntry() {
    List<String> entries =
        view.tree.entries().stream()
            .filter(it -> Kind.PERSON.has(it) || Kind.GROUP.has(it))
            .toList();
    return entries.isEmpty() ? "p1" : dice.pick(entries);
  }

  private String anyName() {
    return "uid=" + dice.pick(namesOf(UID)) + "," + dice.pick(List.of("u1", "u2", "u3"));
  }
}
