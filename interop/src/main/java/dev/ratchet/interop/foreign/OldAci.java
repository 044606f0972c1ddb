package dev.ratchet.interop.foreign;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.interop.foreign.ImportedReadRules.ReadRule;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.ReadRule.Audience;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An access control instruction of 389 Directory Server or OpenDJ, as far as it keeps something
 * from ordinary users: a denial of reading, or a grant to everyone that leaves attributes out.
 */
public final class OldAci {
  private static final Pattern TARGET =
      Pattern.compile(
          "\\(\\s*(targ\\w+)\\s*(!?=)\\s*(?:\"([^\"]*)\"|([^)]*))\\s*\\)",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern READING =
      Pattern.compile(
          ";\\s*(allow|deny)\\s*\\([^)]*\\b(?:read|search|all)\\b[^)]*\\)([^;]*)",
          Pattern.CASE_INSENSITIVE);
  private static final Pattern SUBJECT =
      Pattern.compile(
          "[\\s(]*(?:user|group)dn\\s*(!?=)\\s*\"([^\"]*)\"[\\s)]*", Pattern.CASE_INSENSITIVE);
  private static final Pattern AND =
      Pattern.compile("(?<=[\")])\\s*and\\b", Pattern.CASE_INSENSITIVE);
  private static final String URL = "ldap:///";

  private final Field field;
  private Dn scope;
  private List<String> attributes = List.of("*");
  private boolean allButAttributes;

  /** Whether a read rule can express its targets. */
  private boolean plain = true;

  public OldAci(Dn holder, Field field) {
    this.field = field;
    scope = holder;
    for (Matcher target = TARGET.matcher(field.text()); target.find(); ) {
      boolean negated = target.group(2).equals("!=");
      List<String> values =
          alternatives(Objects.requireNonNullElse(target.group(3), target.group(4)));
      if (target.group(1).matches("(?i)targetattrs?")) {
        attributes = values;
        allButAttributes = negated;
      } else if (target.group(1).equalsIgnoreCase("target")
          && !negated
          && values.size() == 1
          && name(values.getFirst()) instanceof Dn dn) {
        scope = dn;
      } else {
        plain = false;
      }
    }
  }

  public void translate(ImportedReadRules rules, Findings findings) {
    for (Matcher reading = READING.matcher(field.text()); reading.find(); ) {
      boolean deny = reading.group(1).equalsIgnoreCase("deny");
      ReadRule rule = deny ? denial(reading.group(2)) : omission(reading.group(2));
      if (rule != null) {
        rules.add(rule);
        findings.add(
            field.line(),
            "hid what this aci hides, with a read rule cn=imported-aci-LINE,cn=config");
      } else if (deny
          && !isAnonymous(reading.group(2))
          && (allButAttributes || attributes.stream().anyMatch(OldAci::isReadable))) {
        rules.noteUntranslated(field.line());
        findings.add(
            field.line(),
            "WARNING: this aci denies reading in a way that is not carried over; add a read rule before users connect");
      }
    }
  }

  /** Follows a denial to everyone, and one to all but some accounts and groups. */
  private @Nullable ReadRule denial(String subjects) {
    if (!plain
        || allButAttributes
        || attributes.stream().anyMatch(name -> name.matches(".+\\*.*|\\*.+"))) {
      return null;
    }
    List<Dn> readers = new ArrayList<>();
    boolean self = false;
    for (String term : AND.split(subjects, 0)) {
      Matcher subject = SUBJECT.matcher(term);
      if (isEveryone(term)) {
        continue;
      } else if (!subject.matches() || subject.group(1).equals("=")) {
        return null;
      }
      for (String url : alternatives(subject.group(2))) {
        if (url.equalsIgnoreCase(URL + "self")) {
          self = true;
        } else if (name(url) instanceof Dn reader) {
          readers.add(reader);
        } else {
          return null;
        }
      }
    }
    // Every denial holds, whatever another aci grants.
    List<Audience> audience =
        self ? List.of(Audience.SELF, Audience.NOBODY_ELSE) : List.of(Audience.NOBODY_ELSE);
    return attributes.contains("*")
        ? rule(List.of(), readers, audience)
        : attributeRule(readers, audience);
  }

  private @Nullable ReadRule omission(String subjects) {
    return plain && allButAttributes && isEveryone(subjects)
        ? attributeRule(List.of(), List.of(Audience.SELF))
        : null;
  }

  private @Nullable ReadRule attributeRule(List<Dn> readers, List<Audience> audience) {
    // The others are hidden anyway, and this rule's readers must not gain them.
    List<String> builtIn =
        attributes.stream()
            .filter(OldAci::isReadable)
            .map(Schema.initial()::type)
            .filter(AttributeType::known)
            .map(AttributeType::name)
            .distinct()
            .toList();
    return builtIn.isEmpty() ? null : rule(builtIn, readers, audience);
  }

  private ReadRule rule(List<String> hidden, List<Dn> readers, List<Audience> audience) {
    return new ReadRule(
        "imported-aci-" + field.line(),
        field.text(),
        hidden,
        List.of(scope),
        readers.stream().distinct().toList(),
        audience);
  }

  /** Whether ordinary users would read it, or some of what the pattern stands for. */
  static boolean isReadable(String attribute) {
    AttributeType type = Schema.initial().type(attribute);
    return attribute.contains("*")
        || (!ReadAccess.secret(type) && !Bookkeeping.covers(type.attr()));
  }

  /** Those who have not signed in read nothing anyway. */
  private static boolean isAnonymous(String subjects) {
    return subjects.contains("!=") && isEveryone(subjects.replace("!=", "="));
  }

  private static boolean isEveryone(String subjects) {
    Matcher subject = SUBJECT.matcher(subjects);
    return subject.matches()
        && subject.group(1).equals("=")
        && subject.group(2).matches("(?i)" + URL + "(all|anyone)");
  }

  private static List<String> alternatives(String text) {
    return Stream.of(text.split("\\|\\|", 0)).map(String::strip).toList();
  }

  /** Null if the URL holds anything but a plain DN, such as a pattern or a filter. */
  private static @Nullable Dn name(String url) {
    return url.matches("(?i)" + URL + "[^*?$]+")
        ? Dn.parseOrNull(url.substring(URL.length()).getBytes(UTF_8))
        : null;
  }
}
