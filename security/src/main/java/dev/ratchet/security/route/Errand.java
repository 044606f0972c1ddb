package dev.ratchet.security.route;

import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A write on its {@link Route}.
 *
 * @param message the form in which the owner gets it: see {@link OwnerMail.Request}
 * @param maker makes it on this server, with the options that it has got on its way
 */
record Errand(
    Caller caller,
    ParsedWrite write,
    WriteOptions options,
    Supplier<byte[]> message,
    Function<WriteOptions, CompletableFuture<WriteResult>> maker) {
  CompletableFuture<Routed> makeHere(WriteOptions given) {
    return maker.apply(given).thenApply(Routed.Here::new);
  }
}
