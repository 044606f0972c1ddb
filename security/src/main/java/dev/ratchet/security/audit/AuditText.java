package dev.ratchet.security.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.JointPart;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How the audit log describes a write. */
public final class AuditText {
  private static final int MAX_MEMBERS = 10;

  private AuditText() {}

  public static String operation(ParsedWrite update, WriteOptions options) {
    return switch (update) {
      case ParsedWrite.Add _ -> "add";
      case ParsedWrite.Delete _ -> options.treeDelete() ? "tree delete" : "delete";
      case ParsedWrite.Rename _ -> "rename";
      case ParsedWrite.Undelete _ -> "undelete";
      case ParsedWrite.Renumber _ -> "renumber";
      case ParsedWrite.Joint joint ->
          joint.parts().size() == 1
              ? operation(joint.parts().getFirst().asWrite(), options)
              : "exchange";
      default -> "modify";
    };
  }

  /**
   * Attribute names. The only values shown are members, their ends and roles, which say who gained
   * access.
   */
  public static String detail(ParsedWrite update) {
    if (update instanceof ParsedWrite.Rename(Dn from, Dn to, _)) {
      return to.parent().equals(from.parent()) ? to.rdn().toString() : to.toString();
    } else if (update instanceof ParsedWrite.Undelete undelete) {
      return String.join("; ", undelete.numbers().keySet().stream().map(Attr::name).toList());
    } else if (update instanceof ParsedWrite.Renumber(Attr attr, var moves)) {
      return moves.stream()
          .map(move -> " <" + move.dn() + ">")
          .collect(Collectors.joining("", attr.name(), ""));
    } else if (update instanceof ParsedWrite.Joint(List<JointPart> parts)) {
      return parts.size() == 1
          ? detail(parts.getFirst())
          : parts.stream()
              .map(part ->
                  "%s <%s> %s"
                      .formatted(
                          operation(part.asWrite(), WriteOptions.NONE), part.dn(), detail(part))
                      .strip())
              .collect(Collectors.joining("; "));
    }
    return detail(update.mods(), update instanceof ParsedWrite.Modify);
  }

  private static String detail(JointPart part) {
    String name =
        part.fate() == JointPart.Fate.STAYS && part.name() != null ? detail(part.asWrite()) : "";
    return Stream.of(name, detail(part.mods(), true))
        .filter(text -> !text.isEmpty())
        .collect(Collectors.joining("; "));
  }

  /** For an update that is logged under the name of the command that made it. */
  public static String kindAndDetail(ParsedWrite update) {
    String kind = operation(update, WriteOptions.NONE);
    String detail = detail(update);
    return update instanceof ParsedWrite.Modify
        ? detail
        : detail.isEmpty() ? kind : kind + ": " + detail;
  }

  /** A modification that is repeated shows once, in its last place. */
  private static String detail(List<Mod> mods, boolean withKinds) {
    Set<String> parts = new LinkedHashSet<>();
    for (Mod mod : mods) {
      StringBuilder text = new StringBuilder();
      if (withKinds) {
        text.append(mod.kind().name()).append(' ');
      }
      text.append(mod.attr().name());
      if (MemberKind.of(mod.attr().name()) != null
          || mod.attr().key().equals("ratchetrole")
          || mod.attr().type().equals(Types.MEMBER_END)) {
        for (byte[] value : mod.values().subList(0, Math.min(MAX_MEMBERS, mod.values().size()))) {
          text.append(" <").append(new String(value, UTF_8)).append('>');
        }
        text.append(mod.values().size() > MAX_MEMBERS ? " and more" : "");
      }
      parts.remove(text.toString());
      parts.add(text.toString());
    }
    return String.join("; ", parts);
  }
}
