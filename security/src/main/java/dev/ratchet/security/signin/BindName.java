package dev.ratchet.security.signin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The name in one bind, and the account that it stands for. For one thread at a time. */
public final class BindName {
  private final Directory directory;
  private final String text;
  private final @Nullable Dn dn;
  private final @Nullable AccountName other;
  private boolean lookedUp;
  private @Nullable Entry account;

  public BindName(String text, Directory directory) {
    this.directory = directory;
    this.text = text;
    dn = Dn.parseOrNull(text);
    other = dn == null ? AccountName.parse(text, directory.base()) : null;
  }

  /** As the client gave it. */
  public String text() {
    return text;
  }

  public boolean isDn() {
    return dn != null;
  }

  public boolean isWellFormed() {
    return dn != null || other != null;
  }

  /** Equal for all spellings of one well-formed name. */
  Object parsed() {
    return Objects.requireNonNull(dn != null ? dn : other);
  }

  /** Reads the account for a sign-in that follows at once. This may be begun again. */
  public void fetch() {
    account = find(() -> {});
    lookedUp = true;
  }

  /** The account that has just been fetched, the first time. After that, as it is now. */
  public @Nullable Entry account() {
    Entry found = lookedUp ? account : find(() -> {});
    // A bind may wait long for its hash, and must not keep a photo meanwhile.
    account = null;
    lookedUp = false;
    return found;
  }

  /** {@code ifLong} is run if the search may read entries on other threads. */
  public @Nullable Entry find(Runnable ifLong) {
    if (dn != null) {
      return dn.isWithin(directory.base()) ? directory.getAgain(dn) : null;
    }
    return other == null ? null : other.find(directory, ifLong);
  }
}
