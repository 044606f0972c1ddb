package dev.ratchet.security.signin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.PasswordDate;
import dev.ratchet.schema.Times;
import dev.ratchet.security.policy.CertificateRule;
import dev.ratchet.security.policy.ClientCertificate;
import dev.ratchet.security.policy.Configuration;
import java.time.InstantSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the account for which an authority's certificate or a KDC's ticket vouches. */
public record Vouchers(Directory directory, Configuration configuration, InstantSource clock) {
  /**
   * Whom a certificate or a ticket stands for.
   *
   * @param objection why it does not count, for the audit log; empty if it does
   */
  public record Vouched(@Nullable Entry account, String objection) {}

  /** All of the certificate's names that an account has must be those of one account. */
  public Vouched of(ClientCertificate certificate) {
    List<CertificateRule> rules =
        certificate.trustedBy(configuration.certificateRules(), clock.millis());
    List<Entry> accounts =
        rules.stream()
            .flatMap(rule ->
                certificate
                    .names(rule.field())
                    .map(name -> new AccountName(rule.field().attribute, name))
                    .map(name -> name.holders(rule::covers, directory))
                    .filter(holders -> holders.stream().anyMatch(rule::covers))
                    .flatMap(List::stream))
            .toList();
    if (accounts.stream().map(Entry::id).distinct().count() == 1) {
      return new Vouched(accounts.getFirst(), "");
    }
    return new Vouched(
        null, rules.isEmpty() ? "untrusted, expired or revoked" : "no single account has its name");
  }

  /** A ticket is as good as the password that got it, so a reset voids it. */
  public Vouched of(KerberosExchange.Ticket ticket) {
    if (!(AccountName.ofPrincipal(ticket.principal(), directory) instanceof Entry account)) {
      return new Vouched(null, "no single account has its name");
    } else if (ticket.provedMillis() / 1000 < passwordChosenAt(account) / 1000) {
      return new Vouched(account, "older than the password");
    }
    boolean expired = Bar.EXPIRED.holds(account, configuration, clock.millis());
    return new Vouched(account, expired ? "password expired" : "");
  }

  /** {@code ratchet follow} writes a domain's change later, together with the domain's time. */
  private static long passwordChosenAt(Entry account) {
    long written = PasswordDate.millisOf(account);
    long ticks = FirstSignIns.followedLastSet(account);
    return ticks > 0 && written == account.version("pwdLastSet")
        ? Math.min(written, Times.ofTicks(ticks).toEpochMilli())
        : written;
  }
}
