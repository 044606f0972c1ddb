package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import org.jspecify.annotations.Nullable;

/** Reads the two forms of a member edit, by reference and by name, as one. */
record MemberValue(MemberKind kind, ReadKey key, boolean present, Edit edit) {
  /** Null for an edit of any other attribute. */
  static @Nullable MemberValue of(Edit edit) {
    if (edit instanceof Edit.Member member) {
      return of(member);
    }
    return edit instanceof Edit.MemberName name ? of(name) : null;
  }

  static MemberValue of(Edit.Member edit) {
    ReadKey key = new ReadKey(ReadKey.Kind.MEMBER, edit.target(), edit.kind().attribute());
    return new MemberValue(edit.kind(), key, edit.present(), edit);
  }

  static MemberValue of(Edit.MemberName edit) {
    ReadKey key =
        new ReadKey(ReadKey.Kind.MEMBER, -edit.kind().code(), new String(edit.key(), ISO_8859_1));
    return new MemberValue(edit.kind(), key, edit.present(), edit);
  }

  /** Its edit with a version of its own. */
  Edit at(long version) {
    return edit instanceof Edit.MemberName name
        ? new Edit.MemberName(kind, name.key(), name.value(), present, version)
        : new Edit.Member(kind, key.id(), present, version);
  }

  MemberValue with(boolean nowPresent) {
    if (nowPresent == present) {
      return this;
    }
    Edit changed =
        edit instanceof Edit.MemberName name
            ? new Edit.MemberName(kind, name.key(), name.value(), nowPresent)
            : new Edit.Member(kind, key.id(), nowPresent);
    return new MemberValue(kind, key, nowPresent, changed);
  }
}
