package dev.ratchet.server;

import dev.ratchet.disk.RefusedException;
import dev.ratchet.model.MalformedException;
import dev.ratchet.platform.Failures;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.transfer.storage.Damage;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Sorts what can end a run. */
public final class RunFailures {
  private RunFailures() {}

  /** Whether it comes from outside the program, so that a stack trace would tell nothing. */
  public static boolean isExpected(Throwable failure) {
    Throwable cause = Failures.unwrap(failure);
    return cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof MalformedException
        || Damage.isDamage(cause)
        || isMistake(cause);
  }

  /** Whether only an operator can put it right. */
  public static boolean isMistake(Throwable failure) {
    Throwable cause = Failures.unwrap(failure);
    return cause instanceof ConfigException || cause instanceof RefusedException;
  }
}
