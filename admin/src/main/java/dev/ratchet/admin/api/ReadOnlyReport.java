package dev.ratchet.admin.api;

import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.readonly.follower.FollowerState;
import dev.ratchet.readonly.source.Removal;
import dev.ratchet.server.config.SettingReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A read-only server, as the full server that it follows sees it.
 *
 * @param server its admin URL leads through that source, and is empty if it has none
 * @param enrolment the name under which it, or the server that it is a clone of, was added
 * @param state {@code serving}, {@code drained}, {@code at-gate}, {@code catching-up}, {@code
 *     seeding} or {@code expired}; or {@code unreachable} if it follows no server that answered
 * @param passwords how many accounts' it holds
 * @param silentSeconds since a source heard from it, or -1 if none remembers it
 * @param attention its alarms and warnings, which name no server; null from 0.6.0
 */
public record ReadOnlyReport(
    Member server,
    String enrolment,
    String state,
    String source,
    long lagChanges,
    long passwords,
    long silentSeconds,
    List<SettingReport> settings,
    @Nullable List<Finding> attention) {
  /** An enrolment, with the groups and accounts whose passwords its servers hold. */
  public record Enrolled(String name, List<String> members) {}

  /** The text of a new read-only server's credential. */
  public record Issued(String credential) {}

  /** All enrolments, and the read-only servers that one source or all of them know. */
  public record Listing(List<Enrolled> enrolled, List<ReadOnlyReport> servers) {}

  public boolean serving() {
    return state.equals(ServerReport.SERVING);
  }

  /** It has been removed, and has not confirmed that it has heard. */
  public boolean removed() {
    return Removal.nameRemovedBy(enrolment).isPresent();
  }

  public boolean drained() {
    return state.equals(FollowerState.DRAINED.toString());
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
        settings,
        attention);
  }

  /** Its source, as one that compares entries without their secrets. */
  public Member redactedSource() {
    String url = server.adminUrl().replaceFirst("#.*", "#" + ClusterAccess.REDACTED);
    return new Member(source, "", "", "", url);
  }
}
