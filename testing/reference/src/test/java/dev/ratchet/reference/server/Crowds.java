package dev.ratchet.reference.server;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldif.LDIFAddChangeRecord;
import com.unboundid.ldif.LDIFChangeRecord;
import com.unboundid.ldif.LDIFModifyChangeRecord;
import dev.ratchet.reference.model.Model;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Entries and removed values in such numbers that a server goes other ways. They change nothing
 * else that a client sees, so the model does not know them, and searches leave them out.
 */
public final class Crowds {
  private static final int REMOVALS = 9000;

  private Crowds() {}

  public static Filter leftOut(Model model, Filter filter) {
    List<Filter> others =
        Stream.of(
                "extensibleObject",
                "organizationalRole",
                "groupOfURLs",
                "ratchetContainer",
                "domain",
                "person")
            .map(name -> Filter.createEqualityFilter("objectClass", name))
            .toList();
    return model.hasCrowd()
        ? Filter.createANDFilter(filter, Filter.createORFilter(others))
        : filter;
  }

  /** Gives an entry that many siblings. */
  public static void addBeside(Server server, String dn, int count) throws LDAPException {
    List<LDIFChangeRecord> adds = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Entry entry = new Entry(dn.replaceFirst("=", "=" + i + "-"));
      entry.addAttribute("objectClass", "device");
      adds.add(new LDIFAddChangeRecord(entry));
    }
    server.core().hold();
    List<CompletableFuture<WriteResult>> results = start(server, adds);
    server.core().release();
    results.forEach(Crowds::requireSaved);
  }

  /** Adds many descriptions, and removes them. */
  public static void churn(Server server, String dn) throws LDAPException {
    String stem = server.core().timeMillis() + "-";
    String[] values = IntStream.range(0, REMOVALS).mapToObj(i -> stem + i).toArray(String[]::new);
    for (ModificationType type : List.of(ModificationType.ADD, ModificationType.DELETE)) {
      var edit = new LDIFModifyChangeRecord(dn, new Modification(type, "description", values));
      start(server, List.of(edit)).forEach(Crowds::requireSaved);
    }
  }

  /** Leaves that many removals, as a long churn would, in one change. */
  public static void hoard(Server server, String dn, int count) {
    // Only removals that are older than the attribute's last edit are ever forgotten.
    long now = server.core().timeMillis();
    List<Long> older = LongStream.range(1, count).boxed().toList();
    List<Edit> edits =
        List.of(
            new Edit.Condense("description", Removals.of(older, now - 1)),
            new Edit.Condense("description", Removals.of(List.of((long) count), now)));
    server.core().originate(new Op.Modify(server.directory().get(Dn.of(dn)).id(), edits));
  }

  private static List<CompletableFuture<WriteResult>> start(
      Server server, List<LDIFChangeRecord> changes) throws LDAPException {
    List<CompletableFuture<WriteResult>> results = new ArrayList<>();
    for (LDIFChangeRecord change : changes) {
      results.add(server.write(ParsedWrite.of(change, server.directory().schema())));
    }
    return results;
  }

  private static void requireSaved(CompletableFuture<WriteResult> result) {
    if (!result.join().saved()) {
      throw new Mismatch("crowd", result.join().toString());
    }
  }
}
