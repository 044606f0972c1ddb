package dev.ratchet.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.write.Mod;
import dev.ratchet.directory.write.Refusal;
import dev.ratchet.directory.write.Update;
import dev.ratchet.schema.Dn;
import java.util.List;

/** Refuses a rule or a policy that would be stored and then not do what its author meant. */
final class ConfigurationCheck {
  private ConfigurationCheck() {}

  static void check(Update update, Directory directory) throws Refusal {
    boolean inConfig = !update.dn().isWithin(directory.base());
    for (Mod mod : update.mods()) {
      if (mod.kind() == Mod.Kind.ADD || mod.kind() == Mod.Kind.REPLACE) {
        String attribute = mod.attr().type().key();
        if (inConfig || attribute.equals("ratchetrole")) {
          for (byte[] value : mod.values()) {
            check(update.dn(), attribute, value, directory);
          }
        }
      }
    }
  }

  private static void check(Dn dn, String attribute, byte[] value, Directory directory)
      throws Refusal {
    String text = new String(value, UTF_8);
    switch (attribute) {
      case "ratchetrole" -> {
        require(!dn.isWithin(directory.base()), "an access rule belongs under cn=config");
        require(Role.named(value) != null, "ratchetRole must be one of " + List.of(Role.values()));
      }
      case "ratchetscope", "member" -> {
        Dn named = Dn.parseOrNull(value);
        require(
            named != null && named.isWithin(directory.base()) && directory.get(named) != null,
            "there is no entry " + text + " under " + directory.base());
      }
      case "objectclass" ->
          require(
              !text.equalsIgnoreCase("ratchetPolicy") || dn.equals(Dn.of(Policy.NAME)),
              "the password policy must be named " + Policy.NAME);
      default ->
          require(
              !attribute.startsWith("pwd") || !text.startsWith("-"),
              attribute + " cannot be negative");
    }
  }

  private static void require(boolean holds, String message) throws Refusal {
    if (!holds) {
      throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, message);
    }
  }
}
