package dev.ratchet.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import dev.ratchet.ldap.connection.RequestParser;
import dev.ratchet.ldif.LdifFileParser;
import dev.ratchet.ldif.SchemaFileParser;
import dev.ratchet.peer.PeerMessageParser;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Stream;

/** Code that reads bytes from outside, and what must hold whatever they are. */
public interface Parser {
  /** Well-formed inputs to start from. */
  List<byte[]> samples() throws Exception;

  /** Returns whether the input was accepted. Anything that it throws is a fault. */
  boolean accepts(byte[] input) throws Exception;

  static Parser named(String name) throws IOException {
    return switch (name) {
      case "request" -> new RequestParser();
      case "name" -> new NameParser();
      case "filter" -> new FilterParser();
      case "ldif" -> new LdifFileParser();
      case "schema" -> new SchemaFileParser();
      case "peer" -> new PeerMessageParser();
      case "layer" -> new LayerParser();
      default -> throw new IllegalArgumentException("there is no parser named " + name);
    };
  }

  /** Like {@link #accepts}, and fails if the work is out of proportion to the input. */
  default boolean check(byte[] input) throws Exception {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long allowed = (16L << 20) + 4_000L * input.length;
    // A first try may have paid for loading classes.
    for (int tries = 1; ; tries++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      boolean accepted = accepts(input);
      long allocated = threads.getCurrentThreadAllocatedBytes() - before;
      if (allocated <= allowed) {
        return accepted;
      }
      require(tries == 1, input.length + " bytes took " + allocated + " bytes of memory");
    }
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new AssertionError(otherwise);
    }
  }

  static List<byte[]> utf8(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
  }
}
