package dev.ratchet.ldap;

import dev.ratchet.ldap.wire.Tag;

/** The kinds of request that are answered. */
public enum Operation {
  BIND(Tag.BIND_RESULT),
  SEARCH(Tag.SEARCH_RESULT),
  COMPARE(Tag.COMPARE_RESULT),
  ADD(Tag.ADD_RESULT),
  MODIFY(Tag.MODIFY_RESULT),
  DELETE(Tag.DELETE_RESULT),
  RENAME(Tag.RENAME_RESULT),
  EXTENDED(Tag.EXTENDED_RESULT);

  final int resultTag;

  Operation(int resultTag) {
    this.resultTag = resultTag;
  }
}
