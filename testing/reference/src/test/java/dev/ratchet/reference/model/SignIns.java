package dev.ratchet.reference.model;

/** Who can sign in. */
final class SignIns {
  private SignIns() {}

  static void check(View view, String account, String password) {
    Undecided.unless(view.tree.isLive(account));
    Refused.when(
        isBarred(view, account) || !view.has(account, Attribute.PASSWORD, password).holds(),
        Refused.INVALID_CREDENTIALS);
  }

  static boolean isBarred(View view, String account) {
    return view.tree.isLoser(account)
        || view.has(account, Attribute.DISABLED, "TRUE").holds()
        || view.sureValues(account, Attribute.START).stream()
            .anyMatch(hour -> Integer.parseInt(hour) > view.hour)
        || view.sureValues(account, Attribute.END).stream()
            .anyMatch(hour -> Integer.parseInt(hour) <= view.hour);
  }
}
