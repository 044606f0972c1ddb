package dev.ratchet.schema;

import com.unboundid.ldap.sdk.ResultCode;

/** One way in which an entry breaks the schema. The message names no entry and no value. */
public record SchemaViolation(ResultCode code, String message) {}
