package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a client may do to a group's ratchetMemberEnd. */
final class MemberEndEdits {
  private static final Attr ENDS = Types.MEMBER_END.attr();
  private static final Attr CLASSES = Types.OBJECT_CLASS.attr();
  private static final byte[] CLASS = MemberEnd.CLASS.getBytes(UTF_8);

  private MemberEndEdits() {}

  /** Whoever may set an end decides who is a member. */
  static boolean editsMembers(Mod mod) {
    return MemberKind.of(mod.attr().name()) != null || isEnd(mod);
  }

  private static boolean isEnd(Mod mod) {
    return mod.attr().type().equals(Types.MEMBER_END);
  }

  /** For the values that a rename adds and removes. */
  static void checkNewName(List<Mod> edits) throws Refusal {
    for (Mod mod : edits) {
      if (isEnd(mod)
          || (mod.attr().equals(CLASSES) && ValueList.indexOf(CLASSES, mod.values(), CLASS) >= 0)) {
        throw Refusal.of(
            ResultCode.CONSTRAINT_VIOLATION,
            "neither ratchetMemberEnd nor its class can be part of a name");
      }
    }
  }

  /**
   * As with a member value, the caller can neither name a hidden entry nor remove its end. {@code
   * group} is null for an add.
   */
  static List<Mod> sparingHidden(
      @Nullable Entry group, List<Mod> given, Directory directory, ReadAccess reading)
      throws Refusal {
    if (!Lists.any(given, MemberEndEdits::isEnd)) {
      return given;
    }
    Predicate<byte[]> hidden =
        value ->
            EndedMembers.parse(value, directory.published()) instanceof MemberEnd end
                && directory.get(end.member()) instanceof Entry member
                && !reading.entry(member);
    List<Mod> mods = new ArrayList<>();
    for (Mod mod : given) {
      if (isEnd(mod) && (mod.attr().hasOptions() || Lists.any(mod.values(), hidden))) {
        throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, MemberEnd.SYNTAX);
      } else if (isEnd(mod)
          && group != null
          && (mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty())) {
        Stream<byte[]> spared = group.values(ENDS).stream().filter(hidden);
        mods.add(
            new Mod(Mod.Kind.REPLACE, ENDS, Stream.concat(mod.values().stream(), spared).toList()));
      } else {
        mods.add(mod);
      }
    }
    return mods;
  }
}
