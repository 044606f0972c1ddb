package dev.ratchet.readonly.follower;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.readonly.link.HeldPassword;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The passwords of a read-only server's own people. They stay out of the store, whose files keep
 * old values for long: they are in one small file, which is written whole.
 */
final class Vault {
  /** The origin of the stamp that a password is shown with. No server runs under it. */
  private static final RunId LENT = new RunId(0, 1);

  private final Path file;
  private boolean unsaved;
  private volatile Map<Long, HeldPassword> held = Map.of();

  Vault(Path file) throws IOException {
    this.file = file;
    held =
        with(
            ReadOnlyDirectory.load(file).map(in -> in.list(HeldPassword::read)).orElse(List.of()),
            Map.of());
  }

  /** For one thread at a time. With {@code whole}, all others are erased. */
  void take(List<HeldPassword> news, boolean whole) {
    if (whole || unsaved || !news.isEmpty()) {
      unsaved = true;
      held = with(news, whole ? Map.of() : held);
      ReadOnlyDirectory.saveAndErase(
          file, new ByteWriter().list(held.values(), HeldPassword::write));
      unsaved = false;
    }
  }

  /** Erases the passwords of all other accounts. */
  void keepOnly(LongPredicate account) {
    try {
      take(
          held.keySet().stream().filter(id -> !account.test(id)).map(HeldPassword::none).toList(),
          /* whole= */ false);
    } catch (UncheckedIOException diskIsFull) {
      // The others stay in memory, and the next call saves them if it can.
      ReadOnlyDirectory.erase(file);
    }
  }

  /** It needs no free space. */
  void erase() {
    held = Map.of();
    ReadOnlyDirectory.erase(file);
  }

  private static Map<Long, HeldPassword> with(
      List<HeldPassword> news, Map<Long, HeldPassword> before) {
    Map<Long, HeldPassword> after = new HashMap<>(before);
    news.forEach(password -> after.put(password.account(), password));
    after.values().removeIf(password -> password.hashes().isEmpty());
    return after;
  }

  int size() {
    return held.size();
  }

  boolean holds(Entry account) {
    return passwordOf(account) != null;
  }

  /** One that the copy shows to be replaced does not count. */
  private @Nullable HeldPassword passwordOf(Entry account) {
    return held.get(account.id()) instanceof HeldPassword password
            && Account.passwordVersion(account) <= password.version()
        ? password
        : null;
  }

  /** The account as a sign-in must see it. No search does. */
  Entry lendTo(Entry account) {
    if (!(passwordOf(account) instanceof HeldPassword password)) {
      return account;
    }
    List<String> names = List.of(Types.USER_PASSWORD.name(), Types.PASSWORD_TIME.name());
    List<Edit> edits =
        List.of(
            new Edit.Replace(names.getFirst(), password.hashes()),
            new Edit.Replace(names.getLast(), password.times()));
    return Objects.requireNonNull(
        account
            .without(attribute -> names.contains(attribute.name()))
            .after(new Op.Modify(account.id(), edits), new Stamp(password.version(), 0, LENT, 0)));
  }
}
