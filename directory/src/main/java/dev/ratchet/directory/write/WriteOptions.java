package dev.ratchet.directory.write;

import com.unboundid.ldap.sdk.Filter;
import org.jspecify.annotations.Nullable;

/** The request controls that change what a write does. */
public record WriteOptions(
    @Nullable Filter assertion,
    boolean preRead,
    boolean postRead,
    boolean permissiveModify,
    boolean treeDelete) {
  public static final WriteOptions NONE = new WriteOptions(null, false, false, false, false);
}
