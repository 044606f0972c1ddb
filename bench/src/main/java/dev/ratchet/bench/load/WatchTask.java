package dev.ratchet.bench.load;

import dev.ratchet.bench.history.Event;
import dev.ratchet.bench.history.IdSighting;
import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.result.Kind;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;

/** Reads a key into the history. */
final class WatchTask extends Task {
  private static final String[] IDS = {"entryUUID", "objectSid"};
  private static final byte[] ONLY_IDS = RequestEncoder.attributes(IDS);
  private static final byte[] NOTHING = RequestEncoder.attributes("1.1");

  private final Key key;
  private long value;
  private boolean found;

  WatchTask(Session session, Key key) {
    super(session, Kind.LOOKUP);
    this.key = key;
  }

  @Override
  void start() {
    value = Key.ABSENT;
    found = false;
    int user = (int) key.number();
    RequestEncoder request = session.request();
    switch (key.kind()) {
      case PASSWORD ->
          request
              .search(entries.userDn(user), RequestEncoder.BASE)
              .anyEntry()
              .returning(AnswerCheck.ATTRIBUTES);
      case COVER ->
          request
              .search(entries.groupDn(entries.hospital().coverOf(user)), RequestEncoder.BASE)
              .matching(Field.MEMBER, entries.userDn(user))
              .returning(NOTHING);
      case DEVICE ->
          request
              .search(entries.deviceDn(key.number()), RequestEncoder.BASE)
              .anyEntry()
              .returning(ONLY_IDS);
    }
    session.send(this);
  }

  @Override
  public void entry(ResponseView entry) {
    found = true;
    value =
        key.kind() == Key.Kind.PASSWORD
            ? worker.answers.user(entry, (int) key.number())
            : Key.PRESENT;
    if (key.kind() == Key.Kind.DEVICE) {
      recordIds(entry);
    }
  }

  @Override
  void decided(ResponseView result, int code) {
    if (code != SUCCESS && code != NO_SUCH_OBJECT) {
      fail(result.describe());
    } else if (key.kind() == Key.Kind.PASSWORD && (!found || value == AnswerCheck.WRONG)) {
      wrong("other values for " + entries.userDn((int) key.number()));
    } else {
      session.record(key, Event.Type.READ, value, answeredMicros);
      succeed(null);
    }
  }

  private void recordIds(ResponseView entry) {
    String dn = entry.dn();
    for (String attribute : IDS) {
      entry
          .values(attribute)
          .forEach(id -> worker.recording.history().identities().add(new IdSighting(dn, id)));
    }
  }
}
