package dev.ratchet.reconcile.api;

import dev.ratchet.reconcile.api.Plans.Awaited;
import dev.ratchet.reconcile.api.Plans.Renumbering;
import dev.ratchet.reconcile.api.Plans.Return;
import dev.ratchet.reconcile.api.Plans.Standings;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What {@code ratchet recover} asks of a server, which keeps nothing between two requests. */
public interface Recovering {
  /**
   * What holds for all of a command's requests.
   *
   * @param attributes the only ones to put back, or none for whole entries
   * @param oids those of the attributes that the backup defines, by name
   * @param classOids the same for its object classes, by each of their names in lower case
   * @param schema in a dry run, the copy of cn=schema that counts as put back
   */
  record Terms(
      List<String> attributes,
      boolean dryRun,
      Map<String, String> oids,
      Map<String, String> classOids,
      @Nullable EntryCopy schema) {
    public Terms supposing(EntryCopy recovered) {
      return new Terms(attributes, dryRun, oids, classOids, recovered);
    }
  }

  /**
   * One entry of a request.
   *
   * @param planned how it comes back, if it is still deleted
   * @param settled the attributes that other steps of the plan decide on
   * @param awaited in a dry run, the values that the server cannot see yet
   */
  record Task(
      EntryCopy copy, @Nullable Return planned, List<String> settled, List<Awaited> awaited) {
    public Task(EntryCopy copy, @Nullable Return planned, List<String> settled) {
      this(copy, planned, settled, List.of());
    }
  }

  record Tasks(Terms terms, List<Task> tasks) {}

  /**
   * What became of a task.
   *
   * @param set the attributes that were written
   * @param problem why the entry is not as it was asked for; empty if it is
   */
  record Result(String dn, List<String> set, String problem) {}

  /** One for each task, in order. */
  record Results(List<Result> results) {}

  /** The copies need only their classes, their numbers and the unique attributes that it names. */
  Standings survey(Tasks request) throws IOException;

  /**
   * Gives all the entries their copies' values in one change. The copies have only unique
   * attributes.
   */
  Results exchange(Tasks request) throws IOException;

  Result renumber(Renumbering request) throws IOException;

  /**
   * Carries out each task's return. Only one that adds its entry needs the copy's attributes. A dry
   * run only says which would fail.
   */
  Results bringBack(Tasks request) throws IOException;

  /** Gives each entry its copy's values. A dry run only says which would change. */
  Results amend(Tasks request) throws IOException;
}
