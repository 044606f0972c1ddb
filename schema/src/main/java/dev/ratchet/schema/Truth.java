package dev.ratchet.schema;

/** The three values of a filter (RFC 4511, 4.5.1.7). Only TRUE selects an entry. */
public enum Truth {
  TRUE,
  FALSE,
  UNDEFINED;

  public static Truth of(boolean holds) {
    return holds ? TRUE : FALSE;
  }

  public Truth negate() {
    return this == UNDEFINED ? this : of(this == FALSE);
  }
}
