package dev.ratchet.cli.connect;

import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldif.LDIFChangeRecord;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Change;
import dev.ratchet.admin.api.Messages.Children;
import dev.ratchet.admin.api.Messages.EntryView;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.Survey;
import dev.ratchet.platform.Wording;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that talks to one server, and the requests that it can make. */
public final class OneServer {
  @Mixin public ClusterOptions target = new ClusterOptions();

  @Option(
      names = "--server",
      paramLabel = "SERVER",
      description = "The name or address of the server to ask. Default: one that is serving.")
  public @Nullable String name;

  public Session connect() throws IOException {
    ClusterOptions.Connection connection = target.connect();
    return new Session(connection.client(), connection.server(name));
  }

  /** Without a name, it looks beyond the first contacts for the side of a cut with most voters. */
  public Session connectToMostVoters() throws IOException {
    if (name != null) {
      return connect();
    }
    ClusterOptions.Connection connection = target.connect();
    List<ServerReport> reports =
        new ArrayList<>(Survey.ask(connection.client(), connection.contacts()));
    reports.addAll(connection.survey().servers());
    return new Session(connection.client(), Survey.best(reports).server());
  }

  /** All of a command's requests go to one server, so each sees the earlier ones' writes. */
  public record Session(AdminClient client, Member server) {
    public <T> T get(String path, Class<T> answer) throws IOException {
      return client.get(server.adminUrl(), path, answer);
    }

    public <T> T post(String path, Object body, Class<T> answer) throws IOException {
      return client.post(server.adminUrl(), path, body, answer);
    }

    public AdminClient.Download download(String path) throws IOException {
      return client.download(server.adminUrl(), path);
    }

    public void command(String path) throws IOException {
      System.out.println(client.post(server.adminUrl(), path, "", Note.class).message());
    }

    public void save(LDIFChangeRecord change) throws IOException {
      post("change", new Change(change.toLDIFString()), Note.class);
    }

    /** Adds an entry that merges with one that another site adds for the same need. */
    public void saveOnFirstUse(LDIFChangeRecord add) throws IOException {
      post("change?first-use=yes", new Change(add.toLDIFString()), Note.class);
    }

    /** The empty DN gives the base entry. */
    public EntryView entry(String dn) throws IOException {
      return get("entry?dn=" + AdminClient.encode(dn), EntryView.class);
    }

    public List<String> find(Filter filter) throws IOException {
      return get("find?text=" + AdminClient.encode(filter.toString()), Children.class).dns();
    }

    /** Takes a DN as it is, and a plain name as the value of the attribute. */
    public String dnOf(String nameOrDn, String attribute) throws IOException {
      return nameOrDn.contains("=")
          ? nameOrDn
          : only(find(Filter.createEqualityFilter(attribute, nameOrDn)), attribute, nameOrDn);
    }

    /**
     * Takes a plain name as an account's uid or cn, and failing that as any entry's cn. So a user
     * comes before the group of her name, but never before another account.
     */
    public String dnOfAccount(String nameOrDn) throws IOException {
      if (nameOrDn.contains("=")) {
        return nameOrDn;
      }
      Filter cn = Filter.createEqualityFilter("cn", nameOrDn);
      Filter person = Filter.and(cn, Filter.createEqualityFilter("objectClass", "person"));
      Set<String> dns =
          new LinkedHashSet<>(
              find(Filter.or(Filter.createEqualityFilter("uid", nameOrDn), person)));
      if (nameOrDn.strip().equalsIgnoreCase("admin")) {
        dns.add(entry("cn=admin," + entry("").dn()).dn());
      }
      return only(dns.isEmpty() ? find(cn) : List.copyOf(dns), "uid or cn", nameOrDn);
    }

    private static String only(List<String> dns, String attribute, String name) throws IOException {
      if (dns.isEmpty()) {
        throw new IOException("no entry has the " + attribute + " '" + name + "'");
      } else if (dns.size() > 1) {
        throw new IOException(
            "'%s' names several entries; give one of their DNs:\n  %s"
                .formatted(name, String.join("\n  ", dns.stream().map(Wording::safe).toList())));
      }
      return dns.getFirst();
    }
  }
}
