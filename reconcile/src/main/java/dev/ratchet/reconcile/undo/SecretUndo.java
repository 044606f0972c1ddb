package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.SignInTerms;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.Mod;
import java.util.Arrays;
import java.util.List;

/**
 * Makes the passwords and keys that the author has set unusable. It adds to the lists of a {@link
 * ValueUndo}.
 */
record SecretUndo(Subject subject, List<Mod> mods, List<String> left, List<String> problems) {
  /** For an entry whose class requires a password. No password matches it. */
  private static final byte[] VOID = "{VOID}".getBytes(UTF_8);

  /** False if the attribute holds no secret that the author may have set. */
  boolean plan(Attr attr, AttributePast past) {
    boolean wrotePasswords = attr.equals(Types.USER_PASSWORD.attr()) && past.authorsLast() != null;
    if (wrotePasswords
        && subject.past().passwords().ofOthers(subject.entry()) instanceof List<byte[]> others) {
      voidSecret(attr, others);
      if (past.isAuthorsSecret() && !usable(others).isEmpty()) {
        left.add("kept each " + attr + " that the author did not set");
      }
    } else if (past.isAuthorsSecret() && ReadAccess.declaredSecret(attr.type())) {
      if (hasLostFactor(attr, past)) {
        problems.add(
            "cannot put back "
                + attr
                + ", so the password alone may sign in; use ratchet recover --attribute "
                + attr);
      } else {
        voidSecret(attr, List.of());
      }
    } else if (wrotePasswords && past.othersLast() != null) {
      OthersPasswords others = OthersPasswords.among(subject.stored(attr), subject.entry(), past);
      voidSecret(attr, others.values());
      if (others.doubtful()) {
        problems.add("left a " + attr + " that may be the author's; set a new one");
      }
    } else {
      return false;
    }
    return true;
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
  private boolean hasLostFactor(Attr attr, AttributePast past) {
    return SignInTerms.isSecretFactor(attr.type())
        && subject.stored(attr).isEmpty()
        && !past.wasVoided()
        && !subject.past().isPartOfAdd(past);
  }

  private void voidSecret(Attr attr, List<byte[]> spared) {
    List<byte[]> held = usable(subject.stored(attr));
    if (held.size() > usable(spared).size()) {
      Mod removal = new Mod(Mod.Kind.REPLACE, attr, usable(spared));
      mods.add(
          SchemaCheck.refusalOf(subject.entry(), List.of(removal)) == null
              ? removal
              : new Mod(Mod.Kind.REPLACE, attr, List.of(VOID)));
    } else if (held.isEmpty()) {
      left.add(attr + " stays voided, since an old one is never put back");
    }
  }

  private static List<byte[]> usable(List<byte[]> secrets) {
    return secrets.stream().filter(value -> !Arrays.equals(value, VOID)).toList();
  }
}
