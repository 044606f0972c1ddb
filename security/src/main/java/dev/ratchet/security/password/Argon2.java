package dev.ratchet.security.password;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Argon2 in the PHC string format, computed by the reference library, off the Java heap. */
public record Argon2(String hash) implements StoredPassword {
  /** OWASP's recommendation for Argon2id with one lane. */
  private static final int MEMORY_KIB = 19 * 1024;

  private static final int PASSES = 2;
  private static final long TAG_BYTES = 32;
  private static final long MAX_HASH_BYTES = 128;
  private static final int MAX_MEMORY_KIB = 256 * 1024;
  private static final Pattern FORMAT =
      Pattern.compile(
          "\\$argon2id?\\$v=19\\$m=(\\d{1,7}),t=[1-9]\\d?,p=[1-9]\\d?\\$[A-Za-z0-9+/]{11,128}\\$[A-Za-z0-9+/]{22,128}");

  // From argon2.h.
  private static final int TYPE_I = 1;
  private static final int TYPE_ID = 2;
  private static final int OUT_OF_MEMORY = -22;

  public static String hash(byte[] password, byte[] salt) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment hash = arena.allocate(MAX_HASH_BYTES);
      int status;
      try {
        status =
            (int)
                Hash.CALL.invokeExact(
                    PASSES,
                    MEMORY_KIB,
                    1,
                    arena.allocateFrom(JAVA_BYTE, password),
                    (long) password.length,
                    arena.allocateFrom(JAVA_BYTE, salt),
                    (long) salt.length,
                    TAG_BYTES,
                    hash,
                    MAX_HASH_BYTES);
      } catch (Throwable e) {
        throw unusable(e);
      }
      if (status != 0) {
        throw new IllegalStateException("Argon2 failed with error " + status);
      }
      return hash.getString(0);
    }
  }

  static Argon2 parse(String text) {
    Matcher parts = FORMAT.matcher(text);
    if (!parts.matches() || Integer.parseInt(parts.group(1)) > MAX_MEMORY_KIB) {
      throw new IllegalArgumentException("not a usable Argon2 hash");
    }
    return new Argon2(text);
  }

  @Override
  public boolean matches(byte[] password) {
    int type = hash.startsWith("$argon2id") ? TYPE_ID : TYPE_I;
    int status;
    try (Arena arena = Arena.ofConfined()) {
      status =
          (int)
              Verify.CALL.invokeExact(
                  arena.allocateFrom(hash),
                  arena.allocateFrom(JAVA_BYTE, password),
                  (long) password.length,
                  type);
    } catch (Throwable e) {
      throw unusable(e);
    }
    if (status == OUT_OF_MEMORY) {
      throw new IllegalStateException("too little memory to check an Argon2 hash");
    }
    return status == 0;
  }

  @Override
  public boolean slow() {
    return true;
  }

  private static IllegalStateException unusable(Throwable cause) {
    return new IllegalStateException("Argon2 needs libargon2.so on java.library.path", cause);
  }

  private static MethodHandle function(String name, MemoryLayout... arguments) {
    System.loadLibrary("argon2");
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            FunctionDescriptor.of(JAVA_INT, arguments));
  }

  /** Each function is linked at its first use, so that the first sign-in waits for only one. */
  private static final class Verify {
    static final MethodHandle CALL =
        function("argon2_verify", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT);
  }

  private static final class Hash {
    static final MethodHandle CALL =
        function(
            "argon2id_hash_encoded",
            JAVA_INT,
            JAVA_INT,
            JAVA_INT,
            ADDRESS,
            JAVA_LONG,
            ADDRESS,
            JAVA_LONG,
            JAVA_LONG,
            ADDRESS,
            JAVA_LONG);
  }
}
