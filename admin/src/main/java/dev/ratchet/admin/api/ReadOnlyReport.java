package dev.ratchet.admin.api;

import dev.ratchet.server.config.SettingReport;
import java.util.List;

/**
 * A read-only server, as the full server that it follows sees it.
 *
 * @param server its admin URL leads through that source, and is empty if it has none
 * @param enrolment the name under which it, or the server that it is a clone of, was added
 * @param state {@code serving}, {@code drained}, {@code at-gate}, {@code catching-up}, {@code
 *     seeding} or {@code expired}; or {@code unreachable} if it follows no server that answered
 * @param passwords how many accounts' it holds
 * @param silentSeconds since a source heard from it, or -1 if none remembers it
 */
public record ReadOnlyReport(
    Member server,
    String enrolment,
    String state,
    String source,
    long lagChanges,
    long passwords,
    long silentSeconds,
    List<SettingReport> settings) {
  /** An enrolment, with the groups and accounts whose passwords its servers hold. */
  public record Enrolled(String name, List<String> members) {}

  /** The text of a new read-only server's credential. */
  public record Issued(String credential) {}

  /** All enrolments, and the read-only servers that one source or all of them know. */
  public record Listing(List<Enrolled> enrolled, List<ReadOnlyReport> servers) {}

  public boolean serving() {
    return state.equals(ServerReport.SERVING);
  }

  public boolean linked() {
    return !state.equals(ServerReport.UNREACHABLE);
  }

  /** A source gives only what follows its own URL. */
  public ReadOnlyReport through(Member via) {
    String url = linked() ? via.adminUrl() + server.adminUrl() : "";
    return new ReadOnlyReport(
        new Member(server.name(), server.address(), server.site(), server.ldapUrl(), url),
        enrolment,
        state,
        via.name(),
        lagChanges,
        passwords,
        silentSeconds,
        settings);
  }

  /** Its source, as one that compares entries without their secrets. */
  public Member redactedSource() {
    String url = server.adminUrl().replaceFirst("#.*", "#" + ClusterAccess.REDACTED);
    return new Member(source, "", "", "", url);
  }
}
