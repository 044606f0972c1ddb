package dev.ratchet.admin.api;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What a rotation and a server say to each other. */
public final class SecretMessages {
  private SecretMessages() {}

  /**
   * A step of a rotation: the text of a keyring's file, or else the same sealed to the server. The
   * other is empty.
   */
  public record NewSecrets(String pem, String sealed) {
    /** 0.6.0 sends no second field. */
    public NewSecrets {
      sealed = Objects.requireNonNullElse(sealed, "");
    }
  }

  /**
   * The numbers of the cluster secrets that a server holds, and the same in words.
   *
   * @param diskKey the public key of its disk, unless it has none or runs 0.6.0
   */
  public record HeldSecrets(int inUse, int newest, String description, @Nullable String diskKey) {}

  /**
   * What the cluster has recorded about its secrets.
   *
   * @param diskKeys the public keys that the listed servers have published, by address
   * @param removed the addresses of the removed servers whose secret still works
   * @param highest the highest number that a secret is known to have had
   * @param archives the names under which they get a removal's secret
   * @param passedOver the addresses of the listed servers that the last removal's secret left out
   */
  public record Holders(
      Map<String, String> diskKeys,
      List<String> removed,
      int highest,
      List<String> archives,
      List<String> passedOver) {
    /** 0.8.0 sends neither of the last two. */
    public Holders {
      archives = Objects.requireNonNullElse(archives, List.of());
      passedOver = Objects.requireNonNullElse(passedOver, List.of());
    }
  }

  /** Asks a server to replace the secret itself, for a person who must not learn it. */
  public record Replacement(List<String> leftOut) {}
}
