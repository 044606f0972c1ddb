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

/** Argon2 in the PHC string format, computed by libsodium, which uses no Java heap. */
public record Argon2(String hash) implements StoredPassword {
  /** OWASP's recommendation for Argon2id with one lane. */
  private static final long MEMORY_BYTES = 19 << 20;

  private static final long PASSES = 2;
  private static final int MAX_MEMORY_KIB = 256 * 1024;
  private static final int MAX_HASH_BYTES = 128;
  private static final Pattern FORMAT =
      Pattern.compile(
          "\\$argon2id?\\$v=19\\$m=(\\d{1,7}),t=[1-9]\\d?,p=[1-9]\\d?\\$[A-Za-z0-9+/]{11,128}\\$[A-Za-z0-9+/]{22,128}");

  /** Argon2id with a salt from the kernel. */
  public static String hash(byte[] password) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment hash = arena.allocate(MAX_HASH_BYTES);
      MemorySegment text = arena.allocateFrom(JAVA_BYTE, password);
      if ((int) Sodium.HASH.invokeExact(hash, text, text.byteSize(), PASSES, MEMORY_BYTES) == 0) {
        return hash.getString(0);
      }
    } catch (Throwable e) {
      throw unusable(e);
    }
    throw new IllegalStateException("too little memory to hash a password");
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
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocateFrom(JAVA_BYTE, password);
      return (int) Sodium.VERIFY.invokeExact(arena.allocateFrom(hash), text, text.byteSize()) == 0;
    } catch (Throwable e) {
      throw unusable(e);
    }
  }

  @Override
  public boolean slow() {
    return true;
  }

  private static IllegalStateException unusable(Throwable cause) {
    return new IllegalStateException("Argon2 needs libsodium.so on java.library.path", cause);
  }

  /** Linked at first use. */
  private static final class Sodium {
    static final MethodHandle HASH;
    static final MethodHandle VERIFY;

    static {
      System.loadLibrary("sodium");
      HASH = function("crypto_pwhash_str", ADDRESS, ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_LONG);
      VERIFY = function("crypto_pwhash_str_verify", ADDRESS, ADDRESS, JAVA_LONG);
      try {
        int _ = (int) function("sodium_init").invokeExact(); // Picks the code for this CPU.
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }

    private static MethodHandle function(String name, MemoryLayout... arguments) {
      return Linker.nativeLinker()
          .downcallHandle(
              SymbolLookup.loaderLookup().findOrThrow(name),
              FunctionDescriptor.of(JAVA_INT, arguments));
    }
  }
}
