package dev.ratchet.security.password;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.ratchet.model.NativeFunction;
import dev.ratchet.security.password.Argon2.Parameters;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.Semaphore;

/**
 * Computes Argon2 off the Java heap. libsodium uses vector instructions, but it knows only the
 * usual parameters, and it maps fresh memory for each hash, for which threads queue. So it computes
 * one hash at a time, and the reference library all others.
 */
final class NativeArgon2 {
  private static final Semaphore SODIUM_IDLE = new Semaphore(1);

  // Both libraries number the variants alike.
  private static final int TYPE_I = 1;
  private static final int TYPE_ID = 2;

  private static final int VERSION = 0x13;
  private static final int SODIUM_SALT_BYTES = 16;

  private NativeArgon2() {}

  static byte[] derive(Parameters with, byte[] password, int tagBytes) {
    boolean sodium =
        with.hybrid()
            && with.lanes() == 1
            && with.salt().length == SODIUM_SALT_BYTES
            && SODIUM_IDLE.tryAcquire();
    try {
      return derive(sodium, with, password, tagBytes);
    } finally {
      if (sodium) {
        SODIUM_IDLE.release();
      }
    }
  }

  static byte[] derive(boolean sodium, Parameters with, byte[] password, int tagBytes) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment text = arena.allocateFrom(JAVA_BYTE, password);
      MemorySegment salt = arena.allocateFrom(JAVA_BYTE, with.salt());
      MemorySegment tag = arena.allocate(tagBytes);
      if ((sodium ? Sodium.run(with, text, salt, tag) : Reference.run(with, text, salt, tag))
          == 0) {
        return tag.toArray(JAVA_BYTE);
      }
    } catch (Throwable e) {
      throw new IllegalStateException(
          "Argon2 needs libsodium.so and libargon2.so on java.library.path", e);
    }
    throw new IllegalStateException("too little memory for an Argon2 hash");
  }

  private static MemorySegment find(String library, String name) {
    System.loadLibrary(library);
    return SymbolLookup.loaderLookup().findOrThrow(name);
  }

  /** Each library is linked at its first use, so that the first sign-in waits for only one. */
  private static final class Sodium {
    private static final NativeFunction HASH = new NativeFunction(find("sodium", "crypto_pwhash"));

    static {
      // It picks the code for this processor.
      new NativeFunction(find("sodium", "sodium_init")).call();
    }

    static int run(Parameters with, MemorySegment text, MemorySegment salt, MemorySegment tag) {
      return (int)
          HASH.call(
              tag.address(),
              tag.byteSize(),
              text.address(),
              text.byteSize(),
              salt.address(),
              with.passes(),
              1024L * with.memoryKib(),
              TYPE_ID);
    }
  }

  private static final class Reference {
    private static final MethodHandle HASH =
        Linker.nativeLinker()
            .downcallHandle(
                find("argon2", "argon2_hash"),
                FunctionDescriptor.of(
                    JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG,
                    ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT));

    static int run(Parameters with, MemorySegment text, MemorySegment salt, MemorySegment tag)
        throws Throwable {
      return (int)
          HASH.invokeExact(
              with.passes(),
              with.memoryKib(),
              with.lanes(),
              text,
              text.byteSize(),
              salt,
              salt.byteSize(),
              tag,
              tag.byteSize(),
              MemorySegment.NULL,
              0L,
              with.hybrid() ? TYPE_ID : TYPE_I,
              VERSION);
    }
  }
}
