package dev.ratchet.security;

import dev.ratchet.directory.change.EntryId;

/**
 * Who a connection signed in as. Rights are not kept here, so that a change to them acts at once.
 */
public final class Caller {
  public static final Caller ANONYMOUS = new Caller(EntryId.NONE, "", "", false, false);

  private final long id;
  private final String dn;
  private final String client;
  private final boolean root;
  private volatile boolean mustChangePassword;

  Caller(long id, String dn, String client, boolean root, boolean mustChangePassword) {
    this.id = id;
    this.dn = dn;
    this.client = client;
    this.root = root;
    this.mustChangePassword = mustChangePassword;
  }

  /** The entry's name at sign-in; empty for an anonymous caller. */
  public String dn() {
    return dn;
  }

  public boolean isAnonymous() {
    return id == EntryId.NONE && !root;
  }

  /** If true, the caller may do nothing but change their own password. */
  public boolean mustChangePassword() {
    return mustChangePassword;
  }

  long id() {
    return id;
  }

  String client() {
    return client;
  }

  /** Whether this is {@code cn=admin,BASE}, whose rights depend on no rule. */
  boolean root() {
    return root;
  }

  void passwordChanged() {
    mustChangePassword = false;
  }
}
