package dev.ratchet.server;

import dev.ratchet.directory.storage.DamagedStoreException;
import dev.ratchet.disk.DamagedException;
import dev.ratchet.disk.RefusedException;
import dev.ratchet.model.MalformedException;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Sorts what can end a run. */
public final class Failures {
  private Failures() {}

  /** One line for an operator. */
  public static String describe(Throwable failure) {
    return switch (unwrap(failure)) {
      case NoSuchFileException e -> e.getFile() + ": no such file or directory";
      case AccessDeniedException e -> e.getFile() + ": permission denied";
      case FileAlreadyExistsException e -> e.getFile() + ": a file of that name already exists";
      case NotDirectoryException e -> e.getFile() + ": not a directory";
      case Throwable e -> Objects.requireNonNullElse(e.getMessage(), e.toString());
    };
  }

  /** Whether it comes from outside the program, so that a stack trace would tell nothing. */
  public static boolean isExpected(Throwable failure) {
    Throwable cause = unwrap(failure);
    return cause instanceof IOException
        || cause instanceof UncheckedIOException
        || cause instanceof MalformedException
        || isDamage(cause)
        || isMistake(cause);
  }

  /** Files from a newer Ratchet are kept for it; any others that make no sense are damaged. */
  static RuntimeException ofUnreadableDisk(MalformedException cause) {
    return cause instanceof NewerFormatException
        ? cause
        : new DamagedException(describe(cause), cause);
  }

  static boolean isDamage(Throwable failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      if (cause instanceof DamagedException || cause instanceof DamagedStoreException) {
        return true;
      }
    }
    return false;
  }

  /** Whether only an operator can put it right. */
  static boolean isMistake(Throwable failure) {
    Throwable cause = unwrap(failure);
    return cause instanceof ConfigException || cause instanceof RefusedException;
  }

  static boolean isTimeout(Throwable failure) {
    return unwrap(failure) instanceof SocketTimeoutException;
  }

  static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof CompletionException || failure instanceof UncheckedIOException;
    return wrapper && cause != null && cause.toString().equals(failure.getMessage())
        ? unwrap(cause)
        : failure;
  }
}
