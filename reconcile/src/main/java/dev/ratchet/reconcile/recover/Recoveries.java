package dev.ratchet.reconcile.recover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.reconcile.api.Plans.Move;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Plans.Return;
import dev.ratchet.reconcile.api.Plans.Standing;
import dev.ratchet.reconcile.api.Plans.Standings;
import dev.ratchet.reconcile.api.Recovering;
import dev.ratchet.reconcile.api.Refusal;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.plan.Survey;
import dev.ratchet.reconcile.write.DeletedCopies;
import dev.ratchet.reconcile.write.MemberChanges;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.reconcile.write.Waves;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.write.request.JointPart;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A server's part in a {@link Recovery}. Its writes are ordinary replicated ones.
 *
 * @param hearsEverySite waits for what the other sites have saved, and says whether all answered
 */
public record Recoveries(Directory directory, OperatorWrites writes, BooleanSupplier hearsEverySite)
    implements Recovering {
  private static final String SITE_AWAY =
      "not added again: a site that is out of reach may have undeleted it; run this again when ratchet status shows every site";

  /** For a directory that no other site writes to. */
  public Recoveries(Directory directory, OperatorWrites writes) {
    this(directory, writes, () -> true);
  }

  @Override
  public Standings survey(Tasks request) {
    Undeletes.requireSettledBin(directory);
    Survey survey = new Survey(directory, copies(request), request.terms().dryRun());
    List<Standing> standings = new ArrayList<>();
    for (Task task : request.tasks()) {
      RenamedAttributes renamed = renamed(task.copy(), request.terms(), directory.schema());
      if (survey.of(renamed.copy(), policy(request.terms(), renamed)) instanceof Standing found) {
        standings.add(found);
      }
    }
    // Again, since a tree delete may have begun meanwhile.
    Undeletes.requireSettledBin(directory);
    return new Standings(standings, survey.uniqueAttributes());
  }

  @Override
  public Results exchange(Tasks request) {
    List<JointPart> parts = new ArrayList<>();
    List<List<String>> written = new ArrayList<>();
    for (Task task : request.tasks()) {
      List<Mod> mods = List.of();
      if (directory.get(UUID.fromString(task.copy().uuid())) instanceof Entry live) {
        mods =
            entry(task.copy(), request.terms(), directory.schema())
                .uniqueValues(live, live.dn().rdn(), task.settled());
        if (!mods.isEmpty()) {
          parts.add(JointPart.editing(live.id(), live.dn(), mods));
        }
      }
      written.add(mods.stream().map(mod -> mod.attr().name()).toList());
    }
    WriteResult result =
        parts.isEmpty()
            ? null
            : writes.reproduce(new ParsedWrite.Joint(parts), WriteOptions.NONE, "recover");
    return new Results(
        written.stream()
            .map(set ->
                result == null || result.saved()
                    ? new Result("", set, "")
                    : new Result("", List.of(), Undeletes.explain(result)))
            .toList());
  }

  private int storedBytes(Task task) {
    return directory.get(UUID.fromString(task.copy().uuid())) instanceof Entry live
        ? live.storedBytes()
        : 0;
  }

  @Override
  public Result renumber(Renumbering request) {
    Attr attr = request.moves().getFirst().number().type().attr();
    List<ParsedWrite.Renumber.Move> moves = new ArrayList<>();
    for (Move move : request.moves()) {
      if (directory.get(UUID.fromString(move.uuid())) instanceof Entry live) {
        moves.add(new ParsedWrite.Renumber.Move(live.id(), live.dn(), move.to().getBytes(UTF_8)));
      }
    }
    if (moves.isEmpty()) {
      return new Result("", List.of(), "it was deleted meanwhile; run the command again");
    }
    WriteResult result =
        writes.reproduce(new ParsedWrite.Renumber(attr, moves), WriteOptions.NONE, "recover");
    return result.saved()
        ? new Result("", List.of(attr.name()), "")
        : new Result("", List.of(), Undeletes.explain(result));
  }

  @Override
  public Results bringBack(Tasks request) {
    // An add erases the entry's tombstones, and with them an undelete that it has not seen.
    boolean mayAdd =
        request.tasks().stream().allMatch(task -> planned(task).undeletes())
            || hearsEverySite.getAsBoolean();
    DeletedCopies deleted = new DeletedCopies(directory, copies(request));
    RecycleBin bin = new RecycleBin(directory);
    Terms terms = request.terms();
    Schema schema = schemaUnder(terms);
    return new Results(
        Waves.run(
            request.tasks(),
            task -> Dn.of(planned(task).dn()).size(),
            task -> bin.recordBytes(planned(task).keptId()),
            task -> {
              if (!mayAdd && !planned(task).undeletes()) {
                return new Result(planned(task).dn(), List.of(), SITE_AWAY);
              }
              RecoveredEntry entry = entry(task.copy(), terms, schema);
              return terms.dryRun()
                  ? entry.foreseeReturn(planned(task), deleted)
                  : entry.bringBack(planned(task), task.settled(), deleted);
            }));
  }

  @Override
  public Results amend(Tasks request) {
    Terms terms = request.terms();
    Schema schema = schemaUnder(terms);
    return new Results(
        Waves.run(
            request.tasks(),
            _ -> 0,
            this::storedBytes,
            task ->
                terms.dryRun()
                    ? entry(task.copy(), terms, schema)
                        .foresee(task.planned(), task.settled(), task.awaited())
                    : entry(task.copy(), terms, schema).amend(task.settled())));
  }

  private static List<EntryCopy> copies(Tasks request) {
    return request.tasks().stream().map(Task::copy).toList();
  }

  private static Return planned(Task task) {
    return Objects.requireNonNull(task.planned());
  }

  private Schema schemaUnder(Terms terms) {
    return terms.schema() instanceof EntryCopy copy
        ? entry(copy, terms, directory.schema()).foreseeSchema()
        : directory.schema();
  }

  private RecoveredEntry entry(EntryCopy copy, Terms terms, Schema schema) {
    RenamedAttributes renamed = renamed(copy, terms, schema);
    return new RecoveredEntry(directory, schema, writes, renamed.copy(), policy(terms, renamed));
  }

  private static RenamedAttributes renamed(EntryCopy copy, Terms terms, Schema schema) {
    return RenamedAttributes.of(
        RenamedClasses.of(copy, terms.classOids(), schema), terms.oids(), schema);
  }

  private BackupPolicy policy(Terms terms, RenamedAttributes renamed) {
    Set<AttributeType> named = new HashSet<>();
    for (String name : terms.attributes()) {
      AttributeType type = directory.schema().attr(name).type();
      if (!type.known() || Catalog.COMPUTED.contains(type)) {
        throw Refusal.invalid(
            name
                + (type.known()
                    ? " is computed, and cannot be recovered"
                    : " is not an attribute"));
      }
      named.add(type);
      stateShownBy(type).forEach(named::add);
      if (MemberChanges.covers(type.attr())) {
        // A member who came back without its end would stay for good.
        named.add(Types.MEMBER_END);
      }
    }
    if (named.contains(Types.USER_PASSWORD)) {
      // The keys of the password that goes would go on working.
      directory.schema().types().stream().filter(ServiceKeys::follows).forEach(named::add);
    }
    return new BackupPolicy(
        named,
        terms.attributes().stream().map(directory.schema()::attr).collect(Collectors.toSet()),
        renamed.doubtful());
  }

  /** Where a client's write of another product's attribute takes effect. */
  private static Stream<AttributeType> stateShownBy(AttributeType type) {
    if (type.view() instanceof View view) {
      return switch (view) {
        case UNICODE_PASSWORD -> Stream.of(Types.USER_PASSWORD);
        case CONTROL_FLAGS, ACCOUNT_EXPIRES, PASSWORD_LAST_SET -> view.sources();
        case LOCKOUT_TIME ->
            throw Refusal.invalid(
                type + " shows only a part of pwdAccountLockedTime; name that instead");
        default -> Stream.empty();
      };
    }
    return switch (type.key()) {
      case "msds-useraccountdisabled", "ds-pwp-account-disabled" ->
          Stream.of(Types.NS_ACCOUNT_LOCK);
      case "ds-pwp-account-expiration-time", "krbprincipalexpiration" ->
          Stream.of(Types.PWD_END_TIME);
      default -> Stream.empty();
    };
  }
}
