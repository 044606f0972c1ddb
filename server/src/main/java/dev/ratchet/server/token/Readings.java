package dev.ratchet.server.token;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The machine's generation as a command saw it. A server that starts later may have other sources,
 * or more rights to them, so each source is compared by itself.
 *
 * @param tokens by the name of their source
 */
public record Readings(String bootId, Map<String, byte[]> tokens) {
  /** Leaves out each source that cannot be read, with a warning. */
  public static Readings take(List<String> setting, Consumer<String> warnings) {
    return take(setting, warnings, Guest.THIS);
  }

  static Readings take(List<String> setting, Consumer<String> warnings, Guest guest) {
    Map<String, byte[]> tokens = new TreeMap<>();
    for (Map.Entry<String, TokenSource> source : guest.sources(setting).entrySet()) {
      try {
        tokens.put(source.getKey(), source.getValue().read());
      } catch (IOException e) {
        warnings.accept(
            "warning: cannot read the generation token: %s. Take no snapshot of this machine's memory until its server has started."
                .formatted(e.getMessage()));
      }
    }
    return new Readings(guest.bootId(), tokens);
  }

  /**
   * Whether no token has changed, and the boot is the same or a token would show a restored disk.
   */
  public boolean ruleOutRevert(List<String> setting) throws IOException {
    return ruleOutRevert(setting, Guest.THIS);
  }

  boolean ruleOutRevert(List<String> setting, Guest guest) throws IOException {
    boolean outlastsBoot = false;
    for (Map.Entry<String, TokenSource> named : guest.sources(setting).entrySet()) {
      TokenSource source = named.getValue();
      if (tokens.get(named.getKey()) instanceof byte[] before) {
        if (!source.continues(before, source.read())) {
          return false;
        }
        outlastsBoot |= source.outlastsBoot();
      }
    }
    return outlastsBoot || bootId.equals(guest.bootId());
  }

  public void write(ByteWriter out) {
    out.text(bootId)
        .list(tokens.entrySet(), (token, to) -> to.text(token.getKey()).bytes(token.getValue()));
  }

  public static Readings read(ByteReader in) {
    String bootId = in.text();
    Map<String, byte[]> tokens = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      tokens.put(in.text(), in.bytes());
    }
    return new Readings(bootId, tokens);
  }
}
