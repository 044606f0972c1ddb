package dev.ratchet.admin;

import com.unboundid.ldif.LDIFAddChangeRecord;
import com.unboundid.ldif.LDIFChangeRecord;
import com.unboundid.ldif.LDIFException;
import com.unboundid.ldif.LDIFModifyChangeRecord;
import com.unboundid.ldif.LDIFModifyDNChangeRecord;
import com.unboundid.ldif.LDIFReader;
import dev.ratchet.admin.api.Messages.Change;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.directory.write.WriteOptions;
import dev.ratchet.directory.write.WriteRequest;
import dev.ratchet.directory.write.WriteResult;
import dev.ratchet.security.Caller;
import dev.ratchet.security.Security;
import java.util.List;

/**
 * Operators' writes. They take the path of LDAP ones: checked, audited and saved on two servers.
 */
record Edits(Security security, Caller caller) {

  Note change(Change change) {
    LDIFChangeRecord record;
    try {
      record = LDIFReader.decodeChangeRecord(change.ldif().lines().toArray(String[]::new));
    } catch (LDIFException e) {
      throw Refusal.badRequest(String.valueOf(e.getMessage()));
    }
    String dn = record.getDN();
    return save(
        switch (record) {
          case LDIFAddChangeRecord add -> new WriteRequest.Add(dn, List.of(add.getAttributes()));
          case LDIFModifyChangeRecord modify ->
              new WriteRequest.Modify(dn, List.of(modify.getModifications()));
          case LDIFModifyDNChangeRecord move ->
              new WriteRequest.ModifyDn(
                  dn, move.getNewRDN(), move.deleteOldRDN(), move.getNewSuperiorDN());
          default -> new WriteRequest.Delete(dn);
        });
  }

  private Note save(WriteRequest request) {
    WriteResult result = Replicas.await(security.write(caller, request, WriteOptions.NONE));
    if (!result.saved()) {
      throw new Refusal(409, result.message() + " (" + result.code().getName() + ")");
    }
    return new Note("Saved.");
  }
}
