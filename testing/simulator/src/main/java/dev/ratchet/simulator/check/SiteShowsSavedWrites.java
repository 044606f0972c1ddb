package dev.ratchet.simulator.check;

import static dev.ratchet.simulator.world.Scheduler.MILLISECOND;

import dev.ratchet.model.Write.Outcome;
import dev.ratchet.replication.port.Timing;
import dev.ratchet.replication.record.Control;
import dev.ratchet.replication.record.MemberRecord;
import dev.ratchet.simulator.world.Fact;
import dev.ratchet.simulator.world.Machine;
import dev.ratchet.simulator.world.Observer;
import dev.ratchet.simulator.world.SimRequest;
import dev.ratchet.simulator.world.Violation;
import dev.ratchet.simulator.world.World;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Promise 5, for clients with no session token. Once a server has acknowledged a write, or has
 * answered a read that depends on a change of any site, every server of its site that answers shows
 * that change. A request is judged as it passes the leases.
 *
 * <p>No split, delay, restart, pause or full disk is an excuse. There are three: one lease after a
 * pause that the reader's clocks hid, a revert that left the token as it was, and the loss of both
 * copies. An operator who removes a server that still runs, or waives its leases, gives it up too.
 */
public final class SiteShowsSavedWrites implements Observer {
  public static final String NAME = "SiteShowsSavedWrites";

  private record Told(Fact fact, Machine by, boolean saved, long at) {}

  private static final class Site {
    final List<Told> told = new ArrayList<>();
    final BitSet facts = new BitSet();
    final List<Fact> proposals = new ArrayList<>();
    boolean givenUp;

    /** It changed its members while one of them had forgotten, unseen, who may vote on that. */
    boolean askedOldVoters;
  }

  private final World world;
  private final Envelope envelope;
  private final long lease;
  private final List<Fact> voterProposals = new ArrayList<>();
  private final Map<String, Site> sites = new HashMap<>();

  /** How many of the changes that its site has told of a server is known to show. */
  private final Map<Machine, Integer> verified = new HashMap<>();

  public SiteShowsSavedWrites(World world, Envelope envelope, Timing timing) {
    this.world = world;
    this.envelope = envelope;
    lease = timing.lease() * MILLISECOND;
  }

  @Override
  public void answered(Machine writer, SimRequest request, Outcome outcome) {
    if (request.fact() instanceof Fact fact) {
      tell(writer, fact, true);
    }
  }

  @Override
  public void readAll(Machine reader, BitSet entries) {
    BitSet news = (BitSet) entries.clone();
    news.andNot(siteOf(reader).facts);
    news.stream().forEach(index -> tell(reader, world.facts.get(index), false));
  }

  private void tell(Machine by, Fact fact, boolean saved) {
    Site site = siteOf(by);
    if (!by.ignoresLeases()) {
      site.facts.set(fact.index());
      site.told.add(new Told(fact, by, saved, world.scheduler.now()));
    }
  }

  @Override
  public void admitted(Machine reader, SimRequest request) {
    List<Told> told = siteOf(reader).told;
    int next = verified.getOrDefault(reader, 0);
    while (next < told.size() && reader.entries().get(told.get(next).fact.index())) {
      next++;
    }
    verified.put(reader, next);
    for (Told change : told.subList(next, told.size())) {
      if (change.at >= request.sentAt()) {
        return;
      }
      if (!reader.entries().get(change.fact.index()) && !isExcused(reader, change, request)) {
        throw new Violation(
            NAME,
            "%s answered without %s, which %s had %s"
                .formatted(
                    reader, change.fact, change.by, change.saved ? "saved" : "shown a client"));
      }
    }
  }

  private boolean isExcused(Machine reader, Told change, SimRequest request) {
    return request.sentAt() < reader.hiddenPauseEndedAt() + reader.timeToCount(lease)
        || reader.runsUnderOldToken()
        || siteOf(reader).givenUp
        || siteOf(reader).askedOldVoters
        || wasForgottenUnseen(reader, change.fact)
        || envelope.mayBeMissed(change.fact)
        || reader.ignoresLeases();
  }

  /**
   * A server of the site that went back unseen has forgotten what it vouched for, and the lists
   * that it agreed to. A voter of another site is no excuse.
   */
  private boolean wasForgottenUnseen(Machine reader, Fact change) {
    return Stream.concat(Stream.of(change), siteOf(reader).proposals.stream())
        .flatMap(fact -> envelope.forgotUnseen(fact).stream())
        .anyMatch(server -> server.site().equals(reader.site()));
  }

  private boolean hasForgottenVoters(String site) {
    return voterProposals.stream()
        .anyMatch(voters ->
            envelope.forgotUnseen(voters).stream()
                .anyMatch(it -> it.site().equals(site) && !it.held().get(voters.index())));
  }

  @Override
  public void created(Machine machine, Fact fact) {
    Control record = fact.edit() == null ? Control.decode(fact.change().payload()) : null;
    if (record instanceof MemberRecord.Proposed) {
      siteOf(machine).proposals.add(fact);
      siteOf(machine).askedOldVoters |= hasForgottenVoters(machine.site());
    } else if (record instanceof Control.Proposal) {
      voterProposals.add(fact);
    } else if (record instanceof Control.Departure gone
        && gone.declared()
        && world.machineAt(gone.address()) instanceof Machine removed) {
      siteOf(removed).givenUp |= !removed.dead();
    }
  }

  @Override
  public void serving(Machine machine) {
    verified.remove(machine);
  }

  @Override
  public void settled(List<Machine> machines) {
    sites.clear();
    voterProposals.clear();
    verified.clear();
  }

  private Site siteOf(Machine machine) {
    return sites.computeIfAbsent(machine.site(), _ -> new Site());
  }
}
