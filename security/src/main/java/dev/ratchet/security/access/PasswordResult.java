package dev.ratchet.security.access;

import dev.ratchet.write.request.WriteResult;
import org.jspecify.annotations.Nullable;

/**
 * The answer to Password Modify.
 *
 * @param generated the new password, if the server chose it
 */
public record PasswordResult(WriteResult write, byte @Nullable [] generated) {}
