package dev.ratchet.directory.entry;

import static dev.ratchet.directory.fixture.Fixture.member;
import static dev.ratchet.directory.fixture.Fixture.modify;
import static dev.ratchet.directory.fixture.Fixture.rename;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.published.BatchEffects;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.published.TextChanges;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What is read of a group is of one state of the store, whatever is written between two reads. */
class OneMomentTest {
  private static final String GROUP = "cn=g,dc=x";
  private static final String ANN = "cn=ann,ou=a,dc=x";
  private static final String BOB = "cn=bob,ou=b,dc=x";
  private static final Stamp STAMP = new Stamp(5000, 5000, Fixture.RUN, 5000);

  @TempDir Path temp;
  @AutoClose Fixture store;
  long group;
  long ann;
  long bob;

  @BeforeEach
  void start() throws IOException {
    store =
        Fixture.of(
            temp.resolve("store"),
            "ou=a,dc=x",
            "ou=b,dc=x",
            ANN,
            BOB,
            GROUP + "|member=" + BOB,
            "cn=both,dc=x|member=" + ANN + "|member=" + BOB,
            "cn=top,dc=x|member=cn=left,dc=x|member=cn=right,dc=x",
            "cn=left,dc=x",
            "cn=right,dc=x|member=" + GROUP);
    group = store.id(GROUP);
    ann = store.id(ANN);
    bob = store.id(BOB);
    // Leaves her key in the group's index.
    store.write(modify(group, member(ann, true)));
    store.write(modify(group, member(ann, false)));
  }

  @Test
  void aListShowsNoHalfOfAModify() throws Exception {
    assertThat(duringSwap(() -> store.values(GROUP, "member"))).containsExactly(ANN);
  }

  @Test
  void aSearchFindsAGroupThatAlwaysHasAMember() throws Exception {
    assertThat(duringSwap(() -> store.search("(&(cn=g)(member=*))"))).containsExactly(GROUP);
  }

  @Test
  void anAssertionFindsAGroupThatAlwaysHasAMember() throws Exception {
    assertThat(duringSwap(() -> store.get(GROUP).has(Types.MEMBER.attr()))).isTrue();
  }

  @Test
  void aListMixesNoNames() throws Exception {
    long[] units = {store.id("ou=a,dc=x"), store.id("ou=b,dc=x")};
    List<String> members =
        halfway(
            units,
            new long[0],
            () -> apply(rename(units[0], EntryId.BASE, "ou=c")),
            () -> store.values("cn=both,dc=x", "member"),
            () -> apply(rename(units[1], EntryId.BASE, "ou=d")));
    assertThat(members).containsExactlyInAnyOrder("cn=ann,ou=c,dc=x", "cn=bob,ou=d,dc=x");
  }

  @Test
  void aSearchFindsAGroupUnderEitherNameOfItsMember() {
    String filter = "(|(member=cn=rob,ou=b,dc=x)(member=" + BOB + "))";
    long unit = store.id("ou=b,dc=x");
    assertThat(searchAround(GROUP, filter, rename(bob, unit, "cn=rob"))).hasSize(1);
  }

  @Test
  void aSearchFindsAGroupThatSwapsTexts() {
    store.write(modify(group, uid("old", true)));
    Op swap = modify(group, uid("old", false), uid("new", true));
    assertThat(searchAround(GROUP, "(|(memberUid=new)(memberUid=old))", swap)).hasSize(1);
  }

  @Test
  void aSearchFindsAMemberOfAGroupThatMovesBetweenOthers() {
    String in = "(memberOf:1.2.840.113556.1.4.1941:=cn=%s,dc=x)";
    String filter = "(|" + in.formatted("left") + "(!" + in.formatted("right") + "))";
    long left = store.id("cn=left,dc=x");
    long right = store.id("cn=right,dc=x");
    Op[] swap = {modify(right, member(group, false)), modify(left, member(group, true))};
    assertThat(searchAround(BOB, filter, swap)).hasSize(1);
  }

  @Test
  void anEntryIsReadWithTheMembersThatItsRecordHad() {
    Cursor cursor = store.cursor(GROUP, Scope.BASE, "(cn=g)");
    Entry match = cursor.next();
    store.write(modify(group, Fixture.set("sn", "ann"), member(ann, true), member(bob, false)));
    List<Integer> counts = new ArrayList<>();
    Consumer<Entry> reader =
        entry -> {
          counts.add(entry.values(store.directory.schema().attr("sn")).size());
          counts.add(entry.values(Types.MEMBER.attr()).size());
        };
    assertThat(cursor.read(match, reader, counts::clear)).isTrue();
    assertThat(counts).containsExactly(1, 1);
  }

  @Test
  void aDefinitionHoldsAsSoonAsItsBatchCanBeRead() throws Exception {
    byte[] type = Fixture.bytes("( 1.3.6.1.4.1.32473.1 NAME 'badge' SUP name )");
    boolean known =
        halfway(
            new long[] {EntryId.SCHEMA},
            new long[0],
            () -> apply(modify(EntryId.SCHEMA, new Edit.Value("attributeTypes", type, true))),
            () -> store.directory.schema().type("badge").known(),
            store.directory.published()::reconfigure);
    assertThat(known).isTrue();
  }

  @Test
  void aListOfOwnersMixesNoNames() throws Exception {
    store.write(
        modify(
            group,
            new Edit.Replace(
                "owner", List.of(BoundName.of(ann).bytes(), BoundName.of(bob).bytes()))));
    long[] units = {store.id("ou=a,dc=x"), store.id("ou=b,dc=x")};
    Callable<List<String>> read =
        () -> {
          List<String> owners = new ArrayList<>();
          Cursor cursor = store.cursor(GROUP, Scope.BASE, "(cn=g)");
          Consumer<Entry> reader =
              entry ->
                  entry.values(store.directory.schema().attr("owner")).stream()
                      .map(value -> new String(value, UTF_8))
                      .forEach(owners::add);
          cursor.read(cursor.next(), reader, owners::clear);
          return owners;
        };
    assertThat(
            halfway(
                units,
                new long[0],
                () -> apply(rename(units[0], EntryId.BASE, "ou=c")),
                read,
                () -> apply(rename(units[1], EntryId.BASE, "ou=d"))))
        .containsExactly("cn=ann,ou=c,dc=x", "cn=bob,ou=d,dc=x");
  }

  private static Edit uid(String uid, boolean present) {
    byte[] value = Fixture.bytes(uid);
    return new Edit.MemberName(MemberKind.MEMBER_UID, value, value, present);
  }

  /** Writes between the tests of a filter's first and second term. */
  private List<Entry> searchAround(String base, String text, Op... change) {
    AtomicInteger terms = new AtomicInteger();
    Access access =
        (entry, filter) ->
            filter.matches(
                entry,
                _ -> {
                  if (terms.incrementAndGet() == 2) {
                    store.write(change);
                  }
                  return true;
                });
    Filter filter = store.filter(text);
    List<Entry> found =
        Fixture.drain(store.directory.search(store.get(base), Scope.BASE, filter, access));
    assertThat(terms).hasValueGreaterThan(1);
    return found;
  }

  private <T> T duringSwap(Callable<T> read) throws Exception {
    return halfway(
        new long[] {group, ann, bob},
        new long[] {group, ann, group, bob},
        () -> link(bob, false),
        read,
        () -> link(ann, true));
  }

  /** Reads with half of a batch written, which is what reads before and after it add up to. */
  private <T> T halfway(
      long[] entries, long[] links, Runnable first, Callable<T> read, Runnable second)
      throws Exception {
    PublishedState published = store.directory.published();
    long usn = published.appliedUsn() + 1;
    long[] none = {};
    boolean moves = links.length == 0;
    FutureTask<T> result = new FutureTask<>(read);
    published.publish(
        new BatchEffects(
            usn,
            entries,
            none,
            none,
            none,
            links,
            none,
            false,
            moves,
            false,
            moves,
            true,
            false,
            TextChanges.NONE),
        () -> {
          first.run();
          Thread reader = Thread.ofPlatform().start(result);
          while (!result.isDone() && reader.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
          second.run();
        });
    return result.get();
  }

  private void link(long member, boolean present) {
    EntryState state = new EntryState();
    state.put(new MemberLink(group, MemberKind.MEMBER, present, STAMP));
    append(member, state);
  }

  private void apply(Op op) {
    EntryState state = new EntryState();
    state.apply(op, STAMP);
    append(op.id(), state);
  }

  private void append(long id, EntryState state) {
    KeyValueBatch batch = new KeyValueBatch();
    batch.append(Family.ENTRIES, Keys.number(id), StateCodec.encode(state));
    store.directory.published().store().write(batch);
  }
}
