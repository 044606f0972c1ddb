package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.history.ValueChange;
import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.Mod;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the passwords and keys that void changes have set unusable. No old one comes back. */
final class SecretUndo {
  /** For an entry whose class requires a password. No password matches it. */
  private static final byte[] VOID = "{VOID}".getBytes(UTF_8);

  private final Subject subject;
  private final EntryEdits edits;
  private final Attr attr;

  /** The last void write that the undo bears on, and the last that counts if it is later. */
  private @Nullable Word lastVoid;

  private @Nullable Word overruledBy;

  /** Whether a second factor is known to have no value without the void writes. */
  private boolean wouldBeEmpty = true;

  /** Whether an undo has written it since the last void write. */
  private boolean wasVoided;

  SecretUndo(Subject subject, EntryEdits edits, Attr attr, List<Word> words) {
    this.subject = subject;
    this.edits = edits;
    this.attr = attr;
    boolean isFactor = SignInTerms.isSecretFactor(attr.type());
    boolean isAfterVoid = false;
    for (Word word : words) {
      if (word.change().form() != ValueChange.Form.SECRET || word.event().author().isServer()) {
        continue;
      }
      if (isFactor && !word.isVoid()) {
        wouldBeEmpty = word.change().leftNoSecret();
      } else if (isFactor && !isAfterVoid) {
        wouldBeEmpty &= word.change().foundNoSecret();
      }
      isAfterVoid = word.isVoid();
      if (word.isOfUndo()) {
        wasVoided = true;
      } else if (!word.isVoid()) {
        overruledBy = lastVoid == null ? null : word;
      } else if (word.isConcerned()) {
        lastVoid = word;
        overruledBy = null;
        wasVoided = false;
      }
    }
  }

  static boolean covers(Attr attr, List<Word> words) {
    return ReadAccess.declaredSecret(attr.type())
        && words.stream().anyMatch(word -> word.change().form() == ValueChange.Form.SECRET);
  }

  void plan(long sinceMillis) {
    if (lastVoid == null) {
      voidSecret(subject.stored(attr));
    } else if (attr.equals(Types.USER_PASSWORD.attr())) {
      planPasswords(
          new PasswordOrigins(subject.past().events, sinceMillis).ofOthers(subject.entry()));
    } else if (overruledBy == null && mayHaveHadFactor()) {
      edits.problems.add(
          "cannot put back %1$s, so %2$s; use ratchet recover --attribute %1$s"
              .formatted(
                  attr,
                  subject.stored(attr).isEmpty()
                      ? "the password alone may sign in"
                      : "the author's stays"));
    } else if (overruledBy == null) {
      voidSecret(List.of());
    }
    if (overruledBy != null) {
      edits.keptFor(attr, overruledBy.event());
    }
  }

  /** {@code others} is null if the history does not say who set each. */
  private void planPasswords(@Nullable List<byte[]> others) {
    voidSecret(others == null ? List.of() : others);
    if (others != null && overruledBy == null && !usable(others).isEmpty()) {
      edits.left.add("kept each " + attr + " that the author did not set");
    } else if (others == null && overruledBy != null && !usable(subject.stored(attr)).isEmpty()) {
      edits.problems.add("the history does not say who set its " + attr + "; set a new one");
      overruledBy = null;
    }
  }

  /** Whoever has since ended an older password has written the author's keys again. */
  static void voidKeysWithNewestPassword(Subject subject, List<Mod> mods) {
    Attr passwords = Types.USER_PASSWORD.attr();
    List<byte[]> held = subject.stored(passwords);
    if (!held.isEmpty()
        && mods.stream()
            .anyMatch(mod ->
                mod.attr().equals(passwords)
                    && mod.values().stream()
                        .noneMatch(kept -> Arrays.equals(kept, held.getLast())))) {
      for (String name : ServiceKeys.ALL) {
        Attr key = subject.entry().schema().attr(name);
        if (!usable(subject.stored(key)).isEmpty()
            && mods.stream().noneMatch(mod -> mod.attr().equals(key))) {
          mods.add(new Mod(Mod.Kind.REPLACE, key, List.of()));
        }
      }
    }
  }

  /** Any other secret lets nobody in once it is gone. */
  private boolean mayHaveHadFactor() {
    return !wouldBeEmpty && !subject.past().life.isAdded();
  }

  private void voidSecret(List<byte[]> spared) {
    List<byte[]> held = usable(subject.stored(attr));
    if (held.size() > usable(spared).size()) {
      Mod removal = new Mod(Mod.Kind.REPLACE, attr, usable(spared));
      edits.mods.add(
          SchemaCheck.refusalOf(subject.entry(), List.of(removal)) == null
              ? removal
              : new Mod(Mod.Kind.REPLACE, attr, List.of(VOID)));
    } else if (held.isEmpty() && (lastVoid != null || wasVoided)) {
      edits.left.add(attr + " stays voided, since an old one is never put back");
    }
  }

  private static List<byte[]> usable(List<byte[]> secrets) {
    return secrets.stream().filter(value -> !Arrays.equals(value, VOID)).toList();
  }
}
