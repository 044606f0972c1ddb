package dev.ratchet.readonly.source;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.Change;
import dev.ratchet.readonly.link.HeldPassword;
import dev.ratchet.security.policy.Configuration;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/** What a source sends over one link, for tests outside this package. */
public final class FollowerSupply {
  public record News(List<Change> changes, List<HeldPassword> passwords) {}

  private final Directory directory;
  private final HeldPasswords passwords;

  public FollowerSupply(Directory directory, long enrolment, LongSupplier clock) {
    this.directory = directory;
    passwords =
        new HeldPasswords(
            directory, new Configuration(directory), enrolment, new ReentrantLock(), clock);
  }

  public News of(List<Change> applied) {
    Redaction redaction = new Redaction(directory.schema());
    List<Redacted> news = applied.stream().map(change -> Redacted.of(change, redaction)).toList();
    return new News(news.stream().map(Redacted::change).toList(), passwords.after(news));
  }
}
