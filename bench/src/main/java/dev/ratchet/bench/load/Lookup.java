package dev.ratchet.bench.load;

import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;

/** Finds one user or device, and checks every value. */
class Lookup extends Task {
  private static final Utf8Buffer BASE = Utf8Buffer.of(Hospital.BASE);

  final Job job;
  final int number;

  /** Of the password of the user that was found. */
  long version;

  private int found;

  Lookup(Session session, Job job, int number) {
    super(session, job.kind());
    this.job = job;
    this.number = number;
  }

  @Override
  void start() {
    found = 0;
    RequestEncoder request = session.request();
    switch (job) {
      case READ_DEVICE -> request.search(entries.deviceDn(number), RequestEncoder.BASE).anyEntry();
      case FIND_BY_MAIL ->
          request.search(BASE, RequestEncoder.SUBTREE).matching(Field.MAIL, entries.mail(number));
      default ->
          request.search(BASE, RequestEncoder.SUBTREE).matching(Field.UID, entries.uid(number));
    }
    request.returning(AnswerCheck.ATTRIBUTES);
    session.send(this);
  }

  @Override
  public void entry(ResponseView entry) {
    found++;
    if (job == Job.READ_DEVICE) {
      version = worker.answers.device(entry, number) ? 0 : AnswerCheck.WRONG;
    } else {
      version = worker.answers.user(entry, number);
    }
  }

  @Override
  void decided(ResponseView result, int code) {
    if (code != SUCCESS && code != NO_SUCH_OBJECT) {
      fail(result.describe());
    } else if (found != 1) {
      wrong(found + " entries for " + dn());
    } else if (version == AnswerCheck.WRONG) {
      wrong("other values for " + dn());
    } else {
      found();
    }
  }

  @Override
  boolean endsIfTurnedAway() {
    return job == Job.FIND_UNLESS_BUSY;
  }

  void found() {
    succeed(null);
  }

  final Utf8Buffer dn() {
    return job == Job.READ_DEVICE ? entries.deviceDn(number) : entries.userDn(number);
  }
}
