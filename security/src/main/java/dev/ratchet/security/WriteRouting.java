package dev.ratchet.security;

import dev.ratchet.directory.Directory;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.GraceSignIns;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.SignInNames;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/** Takes the server's own writes to where they must be made, which may be the owner. */
public final class WriteRouting {
  private static final Set<AttributeType> USES = Set.of(Types.CODE_USE, Types.PWD_GRACE_USE_TIME);

  private final Security security;
  private final Directory directory;
  private final Configuration configuration;
  private final Writer writer;
  private volatile BiFunction<Caller, ServerWrite, CompletableFuture<WriteResult>> router =
      (caller, write) -> makeHere(caller, write, write.options());

  WriteRouting(Security security, Directory directory, Configuration configuration, Writer writer) {
    this.security = security;
    this.directory = directory;
    this.configuration = configuration;
    this.writer = writer;
  }

  /** Until this is called, every {@link #route} ends on this server. */
  public void routeWith(BiFunction<Caller, ServerWrite, CompletableFuture<WriteResult>> given) {
    router = given;
  }

  /** Makes the write here or at the owner, by the same rule as a client's. */
  public CompletableFuture<WriteResult> route(Caller caller, ServerWrite write) {
    return router.apply(caller, write);
  }

  /** The end of a {@link #route}, with the options that the write has got on its way. */
  public CompletableFuture<WriteResult> makeHere(
      Caller caller, ServerWrite write, WriteOptions options) {
    if (write instanceof ServerWrite.GraceUse use) {
      return GraceSignIns.save(use, options, writer);
    }
    String command = options.command().name();
    return command.isEmpty()
        ? security.write(caller, write.update(), options)
        : security.reproduce(caller, write.update(), options, command);
  }

  /**
   * Whether the update may give its entry a value that a rule makes unique, or spends a code or a
   * sign-in of grace.
   */
  public boolean claimsUniqueValue(ParsedWrite update) {
    Set<AttributeType> unique = configuration.uniqueTypes();
    Predicate<AttributeType> names = type -> SignInNames.dependOn(type, unique);
    return switch (update) {
      case ParsedWrite.Undelete _ -> !unique.isEmpty();
      case ParsedWrite.Renumber renumber -> unique.contains(renumber.attr().type());
      case ParsedWrite.Rename rename ->
          rename.newDn().rdn().avas().stream()
              .map(ava -> directory.schema().attr(ava.type().name()).type())
              .anyMatch(names.or(unique::contains));
      default ->
          update.mods().stream()
              .anyMatch(mod ->
                  names.test(mod.attr().type())
                      || PosixNumber.mayBeAssigned(mod, unique, directory.schema())
                      || (mod.kind() != Mod.Kind.DELETE && unique.contains(mod.attr().type()))
                      || (mod.kind() == Mod.Kind.ADD
                          && update instanceof ParsedWrite.Modify
                          && USES.contains(mod.attr().type())));
    };
  }
}
