package dev.ratchet.ldap;

import com.unboundid.ldap.sdk.LDAPConnection;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A new clinic for each test class, and the administrator's connection to it. */
abstract class OneClinic {
  @AutoClose static Clinic clinic;
  @AutoClose static LDAPConnection admin;

  @BeforeAll
  static void open(@TempDir Path home) throws Exception {
    clinic = new Clinic(home);
    admin = clinic.admin();
  }
}
