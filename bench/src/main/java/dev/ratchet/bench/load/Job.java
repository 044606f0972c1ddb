package dev.ratchet.bench.load;

import dev.ratchet.bench.result.Kind;

/** The things that a session does. */
public enum Job {
  FIND_BY_UID,
  /** The same, but busy ends it, where other jobs try the next server. */
  FIND_UNLESS_BUSY,
  FIND_BY_MAIL,
  READ_DEVICE,

  /** Search for the user, bind as the user, and search for the user's groups. */
  SIGN_IN,

  /** Search and bind. */
  AUTHENTICATE,
  /** Bind as {@code u:UID}. It searches only if the password has been reset. */
  AUTHENTICATE_BY_NAME,

  /** Search, and bind on a connection opened for the purpose. */
  AUTHENTICATE_ON_NEW_CONNECTION,

  /** Read something that is being written, for the history. */
  WATCH,

  /** Send the value that the hospital's password scheme asks for, which is usually a hash. */
  RESET_PASSWORD,

  RESET_PASSWORD_IN_CLEAR,
  EDIT_GROUP,
  ADD_DEVICE,
  DELETE_DEVICE;

  Kind kind() {
    return switch (this) {
      case FIND_BY_UID, FIND_UNLESS_BUSY, FIND_BY_MAIL, READ_DEVICE, WATCH -> Kind.LOOKUP;
      case SIGN_IN, AUTHENTICATE_BY_NAME, AUTHENTICATE, AUTHENTICATE_ON_NEW_CONNECTION ->
          Kind.SIGN_IN;
      case RESET_PASSWORD, RESET_PASSWORD_IN_CLEAR, EDIT_GROUP, ADD_DEVICE, DELETE_DEVICE ->
          Kind.WRITE;
    };
  }
}
