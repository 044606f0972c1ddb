package dev.ratchet.bench.hospital;

import static dev.ratchet.bench.hospital.Utf8Buffer.utf8;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.bench.hospital.Words.Name;
import dev.ratchet.model.Sha256;
import dev.ratchet.security.password.Argon2;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Spells out a hospital's entries. Each thread needs its own, and a returned {@link Utf8Buffer} is
 * valid until the next call.
 *
 * <p>A user's description names the version of the password, and a reset replaces both at once. So
 * anyone who has read the entry knows the password, whatever other clients or earlier runs did.
 */
public final class Entries {
  public static final String PEOPLE = "ou=people," + Hospital.BASE;
  public static final String GROUPS = "ou=groups," + Hospital.BASE;
  public static final String DEVICES = "ou=devices," + Hospital.BASE;

  /** Where measurements put entries of their own. */
  public static final String PROBES = "ou=probes," + Hospital.BASE;

  public static final String CREDENTIAL = "credential ";
  public static final int FIRST_UID_NUMBER = 100_000;
  public static final long FIRST_EMPLOYEE_NUMBER = 10_000_000;

  private static final List<String> BRANCHES = List.of("people", "groups", "devices", "probes");
  private static final byte[][] USER_CLASSES =
      Words.list("top,person,organizationalPerson,inetOrgPerson,posixAccount");
  private static final byte[][] GROUP_CLASSES = Words.list("top,groupOfNames");
  private static final byte[][] DEVICE_CLASSES = Words.list("top,device");
  private static final byte[][] UNDER_PEOPLE = underSites(PEOPLE);
  private static final byte[][] UNDER_DEVICES = underSites(DEVICES);
  private static final byte[] UNDER_GROUPS = utf8("," + GROUPS);
  private static final byte[] UID = utf8("uid=");
  private static final byte[] CN = utf8("cn=");
  private static final byte[] ROLE = utf8("role-");
  private static final byte[] TEAM = utf8("team-");
  private static final byte[] DEPARTMENT = utf8("department-");
  private static final byte[] DEVICE = utf8("device-");
  private static final byte[] DOMAIN = utf8("@fernwood.example");
  private static final byte[] PHONE = utf8("+1 555 ");
  private static final byte[] HOME = utf8("/home/");
  private static final byte[] SHELL = utf8("/bin/bash");
  private static final byte[] CREDENTIAL_BYTES = utf8(CREDENTIAL);
  private static final byte[] PASSWORD = utf8("pw-");
  private static final byte[] SSHA = utf8("{SSHA}");
  private static final byte[] SSHA256 = utf8("{SSHA256}");
  private static final byte[] ARGON2 = utf8("{ARGON2}");
  private static final byte[] SHARED_PASSWORD = utf8("pw-shared-");
  private static final int SHARED_PASSWORDS = 16;
  private static final Map<Integer, String> SHARED_HASHES = new ConcurrentHashMap<>();
  private static final int SHA1_BYTES = 20;
  private static final int SALT_BYTES = 8;

  private final Hospital hospital;
  private final Utf8Buffer text = new Utf8Buffer();
  private final MessageDigest sha1;
  private final MessageDigest sha256 = Sha256.newDigest();

  public Entries(Hospital hospital) {
    this.hospital = hospital;
    try {
      sha1 = MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The number that ends a DN's first value, or a credential; -1 if there is none. */
  public static long numberIn(String name) {
    int comma = name.indexOf(',');
    int end = comma < 0 ? name.length() : comma;
    int start = end;
    while (start > 0 && Character.isDigit(name.charAt(start - 1))) {
      start--;
    }
    try {
      return start == end ? -1 : Long.parseLong(name, start, end, 10);
    } catch (NumberFormatException e) {
      return -1;
    }
  }

  /** What a sink is given, as an entry of the LDAP SDK. */
  public static Entry collect(Consumer<EntrySink> source) {
    Entry entry = new Entry("");
    source.accept((field, bytes, length) -> {
      String value = new String(bytes, 0, length, UTF_8);
      if (field == Field.DN) {
        entry.setDN(value);
      } else {
        entry.addAttribute(field.attribute(), value);
      }
    });
    return entry;
  }

  public Hospital hospital() {
    return hospital;
  }

  /** Any entry by its place in the export, where parents precede children and members groups. */
  public void entry(int index, EntrySink out) {
    int user = index - Hospital.CONTAINERS;
    int device = user - hospital.users();
    int group = device - hospital.devices();
    if (user < 0) {
      container(index, out);
    } else if (device < 0) {
      user(user, 0, out);
    } else if (group < 0) {
      device(device, out);
    } else {
      group(group, out);
    }
  }

  /** The user as they are once the password has this version; the export has version 0. */
  public void user(int user, long version, EntrySink out) {
    long draw = hospital.draw(user);
    byte[] given = given(draw).written();
    byte[] family = family(draw).written();
    put(out, Field.DN, userDn(user));
    put(out, Field.OBJECT_CLASS, USER_CLASSES);
    put(out, Field.UID, uid(user));
    put(out, Field.CN, text.clear().add(given).add(' ').add(family));
    put(out, Field.SN, family);
    put(out, Field.GIVEN_NAME, given);
    put(out, Field.MAIL, mail(user));
    put(out, Field.UID_NUMBER, text.clear().number(FIRST_UID_NUMBER + (long) user));
    put(out, Field.GID_NUMBER, text.clear().number(10_000L + site(draw)));
    put(out, Field.HOME_DIRECTORY, addUid(text.clear().add(HOME), user));
    put(out, Field.LOGIN_SHELL, SHELL);
    put(out, Field.DESCRIPTION, credential(version));
    if (out.wants(Field.DISPLAY_NAME)) {
      long more = Shuffle.mix(draw);
      put(out, Field.DISPLAY_NAME, text.clear().add(family).add(',').add(' ').add(given));
      put(out, Field.EMPLOYEE_NUMBER, text.clear().add('E').number(FIRST_EMPLOYEE_NUMBER + user));
      put(out, Field.TITLE, pick(Words.TITLES, more));
      put(out, Field.OU, pick(Words.SPECIALTIES, more >> 8));
      put(out, Field.DEPARTMENT_NUMBER, text.clear().number(1_000 + (more >>> 16) % 400));
      put(out, Field.ROOM_NUMBER, text.clear().number(100 + (more >>> 26) % 900));
      put(out, Field.LOCALITY, Words.SITES[site(draw)]);
      text.clear().add(PHONE).number(1_000_000 + (more >>> 36) % 9_000_000);
      put(out, Field.TELEPHONE_NUMBER, text);
    }
    if (hospital.realistic() && out.wants(Field.MOBILE)) {
      new Extras(draw, out).ofUser();
    }
    if (out.wants(Field.USER_PASSWORD)) {
      put(out, Field.USER_PASSWORD, hashedPassword(user, version));
    }
  }

  /** Numbers past the hospital's own devices name the ones that a shift change adds. */
  public void device(long device, EntrySink out) {
    long draw = hospital.draw(~device);
    put(out, Field.DN, deviceDn(device));
    put(out, Field.OBJECT_CLASS, DEVICE_CLASSES);
    put(out, Field.CN, text.clear().add(DEVICE).number(device));
    put(out, Field.SERIAL_NUMBER, text.clear().add('S').add('N').number(draw >>> 24));
    put(out, Field.DESCRIPTION, pick(Words.EQUIPMENT, draw));
    put(out, Field.OU, pick(Words.SPECIALTIES, draw >> 8));
    put(out, Field.LOCALITY, Words.SITES[site(draw)]);
    if (hospital.realistic()) {
      new Extras(draw, out).ofDevice();
    }
  }

  public void group(int group, EntrySink out) {
    put(out, Field.DN, groupDn(group));
    put(out, Field.OBJECT_CLASS, GROUP_CLASSES);
    put(out, Field.CN, addGroupName(text.clear(), group));
    boolean users = hospital.holdsUsers(group);
    hospital.members(group).forEach(m -> put(out, Field.MEMBER, users ? userDn(m) : groupDn(m)));
  }

  public Utf8Buffer uid(int user) {
    return addUid(text.clear(), user);
  }

  public Utf8Buffer mail(int user) {
    return uid(user).add(DOMAIN);
  }

  public Utf8Buffer userDn(int user) {
    return addUid(text.clear().add(UID), user).add(UNDER_PEOPLE[site(hospital.draw(user))]);
  }

  public Utf8Buffer groupDn(int group) {
    return addGroupName(text.clear().add(CN), group).add(UNDER_GROUPS);
  }

  public Utf8Buffer deviceDn(long device) {
    byte[] parent = UNDER_DEVICES[site(hospital.draw(~device))];
    return text.clear().add(CN).add(DEVICE).number(device).add(parent);
  }

  public Utf8Buffer credential(long version) {
    return text.clear().add(CREDENTIAL_BYTES).number(version);
  }

  /** {@code pw-UID-VERSION}, or {@code pw-shared-N} in an export of full Argon2id hashes. */
  public Utf8Buffer password(int user, long version) {
    if (version == 0 && hospital.passwords() == PasswordScheme.ARGON2ID) {
      return text.clear().add(SHARED_PASSWORD).number(user % SHARED_PASSWORDS);
    }
    return addUid(text.clear().add(PASSWORD), user).add('-').number(version);
  }

  /** The userPassword value that an export holds, or that a reset sends. */
  public Utf8Buffer hashedPassword(int user, long version) {
    return switch (hospital.passwords()) {
      case SSHA -> ssha(user, version);
      case ARGON2ID ->
          version == 0 ? argon2(sharedHash(user % SHARED_PASSWORDS)) : password(user, version);
      case ARGON2ID_LIGHT -> lightHash(user, version);
    };
  }

  /**
   * The value that a reset in a backlog sets. It has the 48 random bytes of an Argon2id hash even
   * if the hospital's passwords are of a cheaper kind.
   */
  public Utf8Buffer backlogHash(int user, long version) {
    if (hospital.passwords() != PasswordScheme.SSHA) {
      return lightHash(user, version);
    }
    byte[] salt = longSalt(hospital.draw(user) ^ ~version);
    sha256.update(password(user, version).toArray());
    byte[] value = text.clear().add(sha256.digest(salt)).add(salt).toArray();
    return text.clear().add(SSHA256).add(Base64.getEncoder().encode(value));
  }

  /** An Argon2id value of the least cost. */
  private Utf8Buffer lightHash(int user, long version) {
    byte[] salt = longSalt(hospital.draw(user) ^ ~version);
    return argon2(Argon2.lightHash(password(user, version).toArray(), salt));
  }

  private String sharedHash(int number) {
    return SHARED_HASHES.computeIfAbsent(
        number, _ -> Argon2.hash(password(number, 0).toArray(), longSalt(number)));
  }

  private Utf8Buffer argon2(String hash) {
    return text.clear().add(ARGON2).add(utf8(hash));
  }

  private static byte[] longSalt(long draw) {
    long first = Shuffle.mix(draw);
    return ByteBuffer.allocate(2 * Long.BYTES).putLong(first).putLong(Shuffle.mix(first)).array();
  }

  private Utf8Buffer ssha(int user, long version) {
    byte[] value = new byte[SHA1_BYTES + SALT_BYTES];
    long salt = Shuffle.mix(hospital.draw(user) ^ ~version);
    for (int i = 0; i < SALT_BYTES; i++) {
      value[SHA1_BYTES + i] = (byte) (salt >>> (8 * i));
    }
    Utf8Buffer password = password(user, version);
    sha1.update(password.array(), 0, password.length());
    sha1.update(value, SHA1_BYTES, SALT_BYTES);
    System.arraycopy(sha1.digest(), 0, value, 0, SHA1_BYTES);
    return text.clear().add(SSHA).add(Base64.getEncoder().encode(value));
  }

  private void container(int index, EntrySink out) {
    if (index == 0) {
      put(out, Field.DN, utf8(Hospital.BASE));
      put(out, Field.OBJECT_CLASS, Words.list("top,dcObject,organization"));
      put(out, Field.DC, utf8("fernwood"));
      put(out, Field.O, utf8("Fernwood Health"));
      return;
    }
    int site = index - 1 - BRANCHES.size();
    byte[] name = site < 0 ? utf8(BRANCHES.get(index - 1)) : Words.SITES[site % Hospital.SITES];
    String parent = site < 0 ? Hospital.BASE : site < Hospital.SITES ? PEOPLE : DEVICES;
    put(out, Field.DN, text.clear().add(utf8("ou=")).add(name).add(',').add(utf8(parent)));
    put(out, Field.OBJECT_CLASS, Words.list("top,organizationalUnit"));
    put(out, Field.OU, name);
  }

  private Utf8Buffer addUid(Utf8Buffer to, int user) {
    long draw = hospital.draw(user);
    return to.add(given(draw).login(), 0, 1).add(family(draw).login()).number(user);
  }

  private Utf8Buffer addGroupName(Utf8Buffer to, int group) {
    byte[] kind = group < hospital.roles() ? ROLE : hospital.holdsUsers(group) ? TEAM : DEPARTMENT;
    return to.add(kind).number(group);
  }

  private static Name given(long draw) {
    return pick(Words.GIVEN, draw);
  }

  private static Name family(long draw) {
    return pick(Words.FAMILY, draw >> 16);
  }

  private static int site(long draw) {
    return (int) (draw >>> 40) % Hospital.SITES;
  }

  private static <T> T pick(T[] words, long draw) {
    return words[(int) (draw & 0xFFFF) % words.length];
  }

  private static void put(EntrySink out, Field field, Utf8Buffer value) {
    out.value(field, value.array(), value.length());
  }

  private static void put(EntrySink out, Field field, byte[] value) {
    out.value(field, value, value.length);
  }

  private static void put(EntrySink out, Field field, byte[][] values) {
    for (byte[] value : values) {
      put(out, field, value);
    }
  }

  private static byte[][] underSites(String branch) {
    byte[][] suffixes = new byte[Hospital.SITES][];
    for (int site = 0; site < suffixes.length; site++) {
      suffixes[site] =
          new Utf8Buffer()
              .add(utf8(",ou="))
              .add(Words.SITES[site])
              .add(utf8("," + branch))
              .toArray();
    }
    return suffixes;
  }
}
