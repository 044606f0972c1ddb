package dev.ratchet.ldap;

/** The kinds of request that are answered, as metrics count them. */
public enum Operation {
  BIND,
  SEARCH,
  COMPARE,
  ADD,
  MODIFY,
  DELETE,
  RENAME,
  EXTENDED
}
