package dev.ratchet.bench.load;

import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.wire.Link;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;

/**
 * Finds a user, binds with the password that the entry names, and finds the user's groups. A
 * refused password is right only if a second look shows that it was reset in between.
 */
final class SignIn extends Lookup {
  private enum Step {
    FIND,
    BIND,
    GROUPS
  }

  private static final int INVALID_CREDENTIALS = 49;
  private static final Utf8Buffer GROUPS = Utf8Buffer.of(Entries.GROUPS);
  private static final Utf8Buffer GROUP_CLASS = Utf8Buffer.of("groupOfNames");
  private static final byte[] NAME = RequestEncoder.attributes("cn");

  private Step step = Step.FIND;
  private long refusedVersion = AnswerCheck.WRONG;
  private int roles;
  private int teams;
  private int strangers;

  SignIn(Session session, Job job, int user) {
    super(session, job, user);
  }

  @Override
  void start() {
    step = Step.FIND;
    if (job == Job.AUTHENTICATE_BY_NAME && refusedVersion == AnswerCheck.WRONG) {
      bind();
    } else {
      super.start();
    }
  }

  // Another server may not have the reset that explains a refusal here.
  @Override
  void interrupted() {
    refusedVersion = AnswerCheck.WRONG;
  }

  @Override
  void found() {
    if (version == refusedVersion) {
      wrong("the right password was refused for " + dn());
    } else if (job == Job.AUTHENTICATE_ON_NEW_CONNECTION) {
      session.openBinds(this::bind);
    } else {
      bind();
    }
  }

  @Override
  public void entry(ResponseView entry) {
    Hospital hospital = entries.hospital();
    if (step == Step.FIND) {
      super.entry(entry);
    } else if (entry.hasDn(entries.groupDn(hospital.roleOf(number)))) {
      roles++;
    } else if (entry.hasDn(entries.groupDn(hospital.teamOf(number)))) {
      teams++;
    } else if (!entry.hasDn(entries.groupDn(hospital.coverOf(number)))) {
      strangers++;
    }
  }

  @Override
  void decided(ResponseView result, int code) {
    switch (step) {
      case FIND -> super.decided(result, code);
      case BIND -> bound(result, code);
      case GROUPS -> {
        if (code != SUCCESS) {
          fail(result.describe());
        } else if (roles != 1 || teams != 1 || strangers != 0) {
          wrong("other groups for " + dn());
        } else {
          succeed(null);
        }
      }
    }
  }

  private void bind() {
    step = Step.BIND;
    Link link = session.binds();
    Utf8Buffer name =
        job == Job.AUTHENTICATE_BY_NAME
            ? Utf8Buffer.of("u:" + entries.uid(number))
            : entries.userDn(number);
    link.next().bind(name).password(entries.password(number, version));
    link.send(this, null);
  }

  private void bound(ResponseView result, int code) {
    if (job == Job.AUTHENTICATE_ON_NEW_CONNECTION) {
      session.closeBinds();
    }
    if (code == INVALID_CREDENTIALS) {
      refusedVersion = version;
      start();
    } else if (code != SUCCESS) {
      fail(result.describe());
    } else if (job == Job.SIGN_IN) {
      findGroups();
    } else {
      succeed(null);
    }
  }

  private void findGroups() {
    step = Step.GROUPS;
    roles = 0;
    teams = 0;
    strangers = 0;
    session
        .request()
        .search(GROUPS, RequestEncoder.SUBTREE)
        .allOf()
        .matching(Field.OBJECT_CLASS, GROUP_CLASS)
        .matching(Field.MEMBER, entries.userDn(number))
        .returning(NAME);
    session.send(this);
  }
}
