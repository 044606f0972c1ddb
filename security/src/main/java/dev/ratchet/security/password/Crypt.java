package dev.ratchet.security.password;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * A hash for the system's crypt(3), which is what the old server gave it to: DES, MD5, SHA-2,
 * bcrypt and yescrypt. No Java library reads yescrypt, the default of current Linux systems.
 */
record Crypt(String hash, long costMillis) implements StoredPassword {
  /** Above sizeof(struct crypt_data): 32,768 in libxcrypt and 131,232 in old glibc. */
  private static final int STATE_BYTES = 1 << 18;

  private static final int SHORTEST_HASH = 13;

  /** "*", "x" and a leading "!" or "*" mark a locked account. */
  @Override
  public boolean canMatch() {
    return hash.length() >= SHORTEST_HASH && !hash.startsWith("!") && !hash.startsWith("*");
  }

  @Override
  public boolean matches(byte[] password) {
    // C would end the password at a zero byte.
    if (!canMatch() || hasZeroByte(password)) {
      return false;
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment phrase =
          arena.allocateFrom(JAVA_BYTE, Arrays.copyOf(password, password.length + 1));
      MemorySegment result =
          (MemorySegment)
              Library.CRYPT_R.invokeExact(
                  phrase, arena.allocateFrom(hash), arena.allocate(STATE_BYTES, Long.BYTES));
      return result.address() != 0
          && MessageDigest.isEqual(
              result.reinterpret(STATE_BYTES).getString(0).getBytes(UTF_8), hash.getBytes(UTF_8));
    } catch (Throwable e) {
      throw new IllegalStateException("{CRYPT} passwords need the system's libcrypt.so.1 or .2", e);
    }
  }

  /** DES has only 4,096 salts. */
  @Override
  public boolean isGuessable() {
    return hash.length() == SHORTEST_HASH;
  }

  private static boolean hasZeroByte(byte[] password) {
    for (byte next : password) {
      if (next == 0) {
        return true;
      }
    }
    return false;
  }

  /** Linked at first use. */
  private static final class Library {
    static final MethodHandle CRYPT_R =
        Linker.nativeLinker()
            .downcallHandle(
                load().findOrThrow("crypt_r"),
                FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS));

    /** Debian has the first name. Fedora and RHEL 9 have only the second, for the same function. */
    private static SymbolLookup load() {
      try {
        return SymbolLookup.libraryLookup("libcrypt.so.1", Arena.global());
      } catch (IllegalArgumentException missing) {
        return SymbolLookup.libraryLookup("libcrypt.so.2", Arena.global());
      }
    }
  }
}
