package dev.ratchet.readonly.source;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Index;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.readonly.link.HeldPassword;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.PasswordMarks;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Rule;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.Way;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rule for what a read-only server may hold. Its copy of the directory has no value of any
 * secret, whoever's it is: each is blanked, which keeps the stamp of its last write. Apart from
 * that copy it gets the {@link #passwordOf} each of its own people. An instance is for one thread.
 */
public final class Redaction {
  private static final List<byte[]> PLACEHOLDER = List.of(new byte[] {'*'});

  private static final String PASSWORD = Types.USER_PASSWORD.name();

  private final Schema schema;
  private final boolean marksPasswords;
  private final Map<String, Boolean> verdicts = new HashMap<>();
  private final Set<String> blanked = new HashSet<>();

  public Redaction(Schema schema) {
    this(schema, /* marksPasswords= */ true);
  }

  private Redaction(Schema schema, boolean marksPasswords) {
    this.schema = schema;
    this.marksPasswords = marksPasswords;
  }

  /** It gives the same for a record and for that record's copy, as a comparison needs. */
  public static Redaction withoutMarks(Schema schema) {
    return new Redaction(schema, /* marksPasswords= */ false);
  }

  /** For changes that have been redacted, where an empty password is no deleted one. */
  static Redaction leavingPasswords(Schema schema) {
    Redaction redaction = new Redaction(schema);
    redaction.verdicts.put(PASSWORD, false);
    return redaction;
  }

  /** What bars an account is no key to it, and the copy needs that whatever the schema says. */
  public static boolean withholds(AttributeType type) {
    return SignInTerms.isTerm(type) ? SignInTerms.isSecretFactor(type) : ReadAccess.secret(type);
  }

  /**
   * Nothing unless the account is a member of the enrolment, and could sign in with it there. A
   * one-time code has to be spent on a full server.
   */
  static HeldPassword passwordOf(
      Entry account, long enrolment, Directory directory, Configuration configuration, long now) {
    boolean held =
        !Account.passwords(account).isEmpty()
            && configuration.isTrustedMember(account, enrolment)
            && !account.dn().equals(configuration.rootDn())
            && !hasPower(account, directory)
            && !Way.HASH.staysClosed(account, configuration, now);
    return held
        ? new HeldPassword(
            account.id(),
            Account.passwordVersion(account),
            Account.passwords(account),
            account.values(Types.PASSWORD_TIME.attr()))
        : HeldPassword.none(account.id());
  }

  /** A plain reader can do no more than read what the read-only server holds anyway. */
  private static boolean hasPower(Entry account, Directory directory) {
    return LongStream.of(account.nestedGroups())
        .anyMatch(id ->
            directory.get(id) instanceof Entry group
                && Rule.read(group, directory) instanceof Rule rule
                && rule.role() != Role.READER);
  }

  /** The blanked attributes since the last call that another schema might show. */
  Set<String> takeBlanked() {
    Set<String> names = Set.copyOf(blanked);
    blanked.clear();
    return names;
  }

  boolean shows(Index index) {
    return !withholds(schema.type(index.attribute()));
  }

  Op of(Op op) {
    return switch (op) {
      case Op.Add add -> new Op.Add(add.id(), add.uuid(), add.name(), of(add.edits()));
      case Op.Modify modify -> new Op.Modify(modify.id(), of(modify.edits()));
      case Op.Rename rename -> rename.with(of(rename.edits()));
      case Op.Merge merge -> new Op.Merge(merge.id(), ofRecord(merge.state()), merge.names());
      case Op.Delete _, Op.HideTree _, Op.Undelete _, Op.Vacate _, Op.HeldName _, Op.Mark _ -> op;
    };
  }

  private List<Edit> of(List<Edit> edits) {
    List<Edit> kept = new ArrayList<>(edits.size());
    for (Edit edit : edits) {
      if (!(attributeOf(edit) instanceof String attribute && blanks(attribute))) {
        kept.add(edit);
      } else if (edit instanceof Edit.Restate restate) {
        kept.add(
            new Edit.Restate(
                attribute,
                restate.version(),
                inPlaceOf(attribute, restate.values()),
                restate.step()));
      } else if (edit instanceof Edit.Replace replace) {
        kept.add(new Edit.Replace(attribute, inPlaceOf(attribute, replace.values())));
      } else if (!(edit instanceof Edit.Condense || edit instanceof Edit.RemovedSpellings)) {
        kept.add(new Edit.Replace(attribute, inPlaceOf(attribute, /* mayHaveValues= */ true)));
      }
    }
    return kept;
  }

  private static @Nullable String attributeOf(Edit edit) {
    return switch (edit) {
      case Edit.Replace e -> e.attribute();
      case Edit.Value e -> e.attribute();
      case Edit.NamingValue e -> e.attribute();
      case Edit.Condense e -> e.attribute();
      case Edit.Restate e -> e.attribute();
      case Edit.RemovedSpellings e -> e.attribute();
      case Edit.Member _, Edit.MemberName _, Edit.SeenMoves _ -> null;
    };
  }

  /** For a stored record, which may be a tombstone's. */
  public byte[] ofRecord(byte[] record) {
    ByteWriter out = new ByteWriter(record.length);
    for (EntryState fragment : StateCodec.fragments(record)) {
      fragment.attributes().replaceAll(each -> blanks(each.name()) ? blank(each) : each);
      out.raw(StateCodec.encode(fragment));
    }
    return out.toArray();
  }

  private AttributeState blank(AttributeState attribute) {
    List<byte[]> values =
        attribute instanceof StampedValues set
            ? inPlaceOf(attribute.name(), !set.elements().isEmpty())
            : inPlaceOf(attribute.name(), attribute.values());
    return AttributeState.Whole.of(attribute.name(), values, lastStamp(attribute));
  }

  /**
   * A read-only server must know which accounts no password opens, so that nobody acts for them.
   */
  private List<byte[]> inPlaceOf(String attribute, List<byte[]> allValues) {
    return marksPasswords && attribute.equals(PASSWORD)
        ? PasswordMarks.of(allValues)
        : inPlaceOf(attribute, !allValues.isEmpty());
  }

  /** A read-only server must know which accounts have a second factor, to refuse them. */
  private List<byte[]> inPlaceOf(String attribute, boolean mayHaveValues) {
    return mayHaveValues && SignInTerms.isSecretFactor(schema.attr(attribute).type())
        ? PLACEHOLDER
        : List.of();
  }

  private static Stamp lastStamp(AttributeState attribute) {
    return switch (attribute) {
      case AttributeState.Whole whole -> whole.stamp();
      case StampedValues set ->
          set.elements().isEmpty()
              ? Objects.requireNonNullElse(set.replaced(), EntryState.IMPORTED)
              : set.elements().getLast().stamp();
    };
  }

  private boolean blanks(String attribute) {
    if (!verdicts.computeIfAbsent(attribute, name -> withholds(schema.attr(name).type()))) {
      return false;
    }
    if (!ReadAccess.declaredSecret(Schema.standard().attr(attribute).type())) {
      blanked.add(attribute);
    }
    return true;
  }
}
