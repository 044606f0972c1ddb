package dev.ratchet.security.password;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ratchet.model.Invariant;
import dev.ratchet.platform.NativeFunction;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout.PathElement;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.StructLayout;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;

/** libsodium's Argon2, which uses the processor's widest vector instructions. */
final class Sodium {
  private static final int ARGON2ID = 2;
  private static final int ENOMEM = 12;

  static {
    System.loadLibrary("sodium");
    // It picks the code for this processor.
    function("sodium_init").call();
  }

  private static final NativeFunction BLAKE2B = function("crypto_generichash_blake2b");
  private static final NativeFunction DERIVE = function("crypto_pwhash");
  private static final StructLayout CALL_STATE = Linker.Option.captureStateLayout();
  private static final long ERRNO = CALL_STATE.byteOffset(PathElement.groupElement("errno"));
  private static final MethodHandle VERIFY =
      Linker.nativeLinker()
          .downcallHandle(
              function("crypto_pwhash_str_verify").address(),
              FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, JAVA_LONG),
              Linker.Option.captureCallState("errno"));

  private Sodium() {}

  /** The Argon2id tag for one lane and a salt of 16 bytes. */
  static byte[] derive(byte[] password, byte[] salt, int memoryKib, int passes, int tagBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment tag = arena.allocate(tagBytes);
      long result =
          DERIVE.call(
              tag.address(),
              tagBytes,
              arena.allocateFrom(JAVA_BYTE, password).address(),
              password.length,
              arena.allocateFrom(JAVA_BYTE, salt).address(),
              passes,
              1024L * memoryKib,
              ARGON2ID);
      requireMemory((int) result == 0);
      return tag.toArray(JAVA_BYTE);
    }
  }

  /** BLAKE2b without a key, of up to 64 bytes. */
  static byte[] blake2b(byte[] input, int digestBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment digest = arena.allocate(digestBytes);
      long bytes = arena.allocateFrom(JAVA_BYTE, input).address();
      int failure = (int) BLAKE2B.call(digest.address(), digestBytes, bytes, input.length);
      Invariant.check(failure == 0, "BLAKE2b has a digest of that length");
      return digest.toArray(JAVA_BYTE);
    }
  }

  static boolean verify(String hash, byte[] password) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(CALL_STATE);
      int result =
          (int)
              VERIFY.invokeExact(
                  state,
                  arena.allocateFrom(hash),
                  arena.allocateFrom(JAVA_BYTE, password),
                  (long) password.length);
      // The library gives a shortage the same result as a wrong password.
      requireMemory(result == 0 || state.get(JAVA_INT, ERRNO) != ENOMEM);
      return result == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("cannot check an Argon2 hash", e);
    }
  }

  private static void requireMemory(boolean sufficed) {
    if (!sufficed) {
      throw new IllegalStateException("too little memory for an Argon2 hash");
    }
  }

  private static NativeFunction function(String name) {
    return new NativeFunction(SymbolLookup.loaderLookup().findOrThrow(name));
  }
}
