package dev.ratchet.security.access;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.policy.AuditRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one request has learned that is audited. Every way of reading tells it what it shows and
 * what it tests, and it alone decides whether that needs a line. It takes note on one thread at a
 * time, while another may report.
 */
public final class ReadTrail {
  /** For reads that the server makes for its own ends. */
  static final ReadTrail NONE = new ReadTrail(null, List::of);

  /** Where a line goes. */
  public interface Log {
    void add(String operation, String base, ResultCode result, String detail, long entries);
  }

  private final @Nullable Log log;
  private final Supplier<List<AuditRule>> current;
  private List<AuditRule> rules;
  private final List<AttributeType> tested = new ArrayList<>(0);
  private final List<AttributeType> shown = new ArrayList<>(0);
  private final List<AttributeType> revealed = new ArrayList<>(0);
  private @Nullable ReadAccess reader;
  private boolean inScope;
  private long entries;

  /** Whether it has learned something that no line has. */
  private volatile boolean owesLine;

  public ReadTrail(@Nullable Log log, Supplier<List<AuditRule>> current) {
    this.log = log;
    this.current = current;
    rules = current.get();
  }

  /** The memberships that it hears of are those that this reader sees. */
  void readsThrough(ReadAccess given) {
    reader = given;
  }

  /** Takes up any change of the rules. */
  void renew() {
    if (log != null) {
      rules = current.get();
    }
  }

  /** The answer has this attribute of the entry, which is null if it no longer exists. */
  public void shows(@Nullable Entry entry, AttributeType type) {
    if (log != null && (ReadAccess.secret(type) || isRuled(type, entry, false))) {
      note(type, shown);
    }
    looksUp(entry, type);
  }

  /**
   * The answer has what the attribute holds, if anything. That a group is missing tells as much.
   */
  void looksUp(@Nullable Entry entry, AttributeType type) {
    noteClues(type, entry, null, revealed);
  }

  /**
   * The answer rests on this attribute of the base, or of the entries {@code below} it too. That
   * nothing matches tells something as well, so what is found makes no difference.
   */
  public void tests(AttributeType type, @Nullable Entry base, boolean below) {
    noteIfAudited(type, base, below, tested);
    noteClues(type, below ? null : base, null, tested);
  }

  /** The same for each of a filter's terms. */
  public void tests(Filter filter, @Nullable Entry base, boolean below) {
    switch (filter) {
      case Filter.Leaf leaf -> {
        noteIfAudited(leaf.attr().type(), base, below, tested);
        noteClues(
            leaf.attr().type(),
            // A chain leads through other entries.
            below || leaf instanceof Filter.InChain ? null : base,
            leaf instanceof Filter.Equal equal ? equal.dn() : null,
            tested);
      }
      case Filter.Not not -> tests(not.term(), base, below);
      case Filter.And and -> and.terms().forEach(term -> tests(term, base, below));
      case Filter.Or or -> or.terms().forEach(term -> tests(term, base, below));
      case Filter.Constant _ -> {}
    }
  }

  /** The answer has this entry, if only by name. */
  public void sends(@Nullable Entry entry) {
    if (log != null) {
      entries++;
      names(entry);
    }
  }

  /**
   * The answer has a past change of these attributes.
   *
   * @param places where its entry lay then and lies now; none if that is unknown
   */
  public void sendsPast(List<Entry> places, List<AttributeType> types) {
    showsPast(places, types);
    sends(places.isEmpty() ? null : places.getFirst());
    if (log != null) {
      places.forEach(this::names);
    }
  }

  /** The same for one that the answer only rests on. */
  public void showsPast(List<Entry> places, List<AttributeType> types) {
    for (AttributeType type : types) {
      if (places.isEmpty()) {
        shows(null, type);
      }
      places.forEach(place -> shows(place, type));
    }
  }

  private void names(@Nullable Entry entry) {
    for (int i = 0; i < rules.size(); i++) {
      AuditRule rule = rules.get(i);
      if (rule.isOfWholeEntries()) {
        inScope = inScope || rule.covers(entry);
      } else if (entry != null) {
        for (Rdn.Ava ava : entry.dn().rdn().avas()) {
          AttributeType type = entry.schema().type(ava.type().name());
          if (rule.names(type) && rule.covers(entry) && !shown.contains(type)) {
            note(type, revealed);
          }
        }
      }
    }
    if (inScope || !tested.isEmpty()) {
      owesLine = true;
    }
  }

  /** The request begins again, and none of its entries has left. */
  public void startOver() {
    entries = 0;
  }

  /** It is a later page of the search that the other trail began. */
  public synchronized void continues(ReadTrail first) {
    tested.addAll(first.tested);
  }

  /** Whether it can matter which entry an answer tells of. */
  public boolean hasRules() {
    return !rules.isEmpty();
  }

  public boolean owesLine() {
    return owesLine;
  }

  /**
   * Adds the line that is owed, if any, and begins the count anew. The caller holds its answer back
   * until the log has the line.
   *
   * @param how the filter's shape, or else the way of reading; never a value
   */
  public synchronized boolean report(String operation, String base, ResultCode result, String how) {
    if (!owesLine || log == null) {
      return false;
    }
    log.add(operation, base, result, detail(how), entries);
    owesLine = false;
    inScope = false;
    entries = 0;
    shown.clear();
    revealed.clear();
    return true;
  }

  /** For entries that leave before their search has ended, so that a crash leaves a trace. */
  public synchronized void reportBeginning(String base, String how) {
    if (log != null) {
      log.add("search-begun", base, ResultCode.SUCCESS, detail(how), entries);
    }
  }

  private String detail(String how) {
    StringBuilder text = new StringBuilder(how);
    list("; tests ", tested, text);
    list("; returns ", shown, text);
    list("; reveals ", revealed, text);
    return text.toString();
  }

  private static void list(String verb, List<AttributeType> types, StringBuilder text) {
    for (int i = 0; i < types.size(); i++) {
      text.append(i == 0 ? verb : ", ").append(types.get(i).name());
    }
  }

  private void noteClues(
      AttributeType type, @Nullable Entry holder, @Nullable Dn named, List<AttributeType> types) {
    if (log != null && MembershipClues.areIn(type)) {
      MembershipClues clues = reader == null ? MembershipClues.STORED : reader.clues();
      if (hasRules() || clues.mayBeOfSecrets()) {
        clues
            .in(type, holder, named)
            .forEach(clue -> noteIfAudited(clue.type(), clue.entry(), false, types));
      }
    }
  }

  private void noteIfAudited(
      AttributeType type, @Nullable Entry base, boolean below, List<AttributeType> types) {
    if (log != null && (ReadAccess.declaredSecret(type) || isRuled(type, base, below))) {
      note(type, types);
    }
  }

  private boolean isRuled(AttributeType type, @Nullable Entry entry, boolean below) {
    for (int i = 0; i < rules.size(); i++) {
      AuditRule rule = rules.get(i);
      if ((rule.isOfWholeEntries() ? type.known() : rule.names(type))
          && (rule.covers(entry) || (below && entry != null && rule.liesBelow(entry)))) {
        return true;
      }
    }
    return false;
  }

  private synchronized void note(AttributeType type, List<AttributeType> types) {
    if (!types.contains(type)) {
      types.add(type);
    }
    owesLine = true;
  }
}
