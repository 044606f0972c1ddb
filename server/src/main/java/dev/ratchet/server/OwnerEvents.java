package dev.ratchet.server;

import dev.ratchet.model.OwnerHandle;
import dev.ratchet.model.OwnerRequest;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ReplicaEvent;
import dev.ratchet.replication.owner.Owner;

/** One run's {@link Owner}, for the threads that serve clients. */
final class OwnerEvents implements OwnerHandle {
  private record Submit(OwnerRequest request, EventQueue events) implements ReplicaEvent {
    @Override
    public void deliver(Replica replica) {
      replica.owner().submit(request, action -> events.post(_ -> action.run()));
    }

    @Override
    public void drop() {
      request.turnedAway();
    }
  }

  private final Owner owner;
  private final EventQueue events;

  OwnerEvents(Owner owner, EventQueue events) {
    this.owner = owner;
    this.events = events;
  }

  @Override
  public void submit(OwnerRequest request) {
    events.post(new Submit(request, events));
  }

  @Override
  public void serve(Handler requests) {
    events.post(_ -> owner.serve(new Taker(requests, events)));
  }

  void retire() {
    events.post(_ -> owner.retire());
  }

  boolean hasRetired() {
    return owner.hasRetired();
  }

  private record Taker(Handler requests, EventQueue events) implements Owner.Taker {
    @Override
    public boolean admits(Owner.Incoming incoming) {
      if (requests.refusalOf(incoming.request(), incoming.over()) instanceof byte[] refusal) {
        incoming.answer(refusal);
        return false;
      }
      return true;
    }

    @Override
    public void carryOut(Owner.Incoming incoming) {
      var _ =
          requests
              .carryOut(incoming.request(), incoming.ageMillis(), incoming::isWithdrawn)
              .whenComplete((answer, _) -> events.post(_ -> incoming.answer(answer)));
    }
  }
}
