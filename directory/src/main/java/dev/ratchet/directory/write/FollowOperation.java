package dev.ratchet.directory.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.change.Edit;
import dev.ratchet.directory.change.Op;
import dev.ratchet.directory.change.Reference;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.model.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Does to one DN value what a rename or a delete would have done, had it seen the value. */
final class FollowOperation implements WriteOperation {
  private final Entry target;
  private final ReferenceEdits references;

  FollowOperation(Reference reference, Entry target, Reads reads) throws Refusal {
    this.target = target;
    references = new ReferenceEdits(reads);
    references.follow(target, reference);
    if (references.ops().isEmpty()) {
      throw Refusal.of(ResultCode.NO_SUCH_ATTRIBUTE, "the value is already right");
    }
  }

  @Override
  public Entry target() {
    return target;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    return new Plan(current, List.of(), List.of(), references.seenVersion());
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) {
    return references.ops();
  }
}
