package dev.ratchet.ldap.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.capacity.DiskPool;
import dev.ratchet.ldap.capacity.DiskWatch;
import dev.ratchet.ldap.capacity.Overload;
import dev.ratchet.ldap.capacity.SearchPool;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.results.BuiltInEntries;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.ldap.tls.LdapCertificate;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.write.Pauses;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** What the connections of one serving run share. Once stopped, it never answers again. */
public final class ServingRun {
  public final Directory directory;
  public final Security security;
  public final ReplicaHandle replica;
  public volatile Limits limits;
  public final @Nullable LdapCertificate certificates;
  public final LdapMetrics metrics;
  public final SearchPool pool;
  public final DiskWatch diskWatch = new DiskWatch(System::nanoTime);
  public final DiskPool disk;
  public final Overload overload = new Overload(System.nanoTime());
  public final BuiltInEntries serverEntries;
  public final ClientMemory memory;
  public final Pauses pauses;

  public final Configuration configuration;

  private final List<Channel> listeners = new CopyOnWriteArrayList<>();
  private volatile boolean stopped;

  /** The ports are closed for now, because the replica cannot serve. */
  public volatile boolean sendsClientsAway;

  private volatile @Nullable Relay relay;

  public ServingRun(
      Directory directory,
      Security security,
      ReplicaHandle replica,
      LdapSettings settings,
      @Nullable LdapCertificate certificates,
      LdapMetrics metrics,
      ClientMemory memory) {
    this.memory = memory;
    this.pauses = security.pauses();
    this.directory = directory;
    this.security = security;
    this.replica = replica;

    this.configuration = new Configuration(directory);
    this.limits = settings.limits();
    this.certificates = certificates;
    this.metrics = metrics;
    this.pool = new SearchPool(settings.threads());
    this.disk = new DiskPool(diskWatch, pool);
    this.serverEntries = new BuiltInEntries(directory, replica, security, certificates != null);
  }

  /** Before the ports open. */
  public void relayWith(@Nullable Relay given) {
    relay = given;
  }

  /** Null on a full server. */
  public @Nullable Relay relay() {
    return relay;
  }

  public void addListener(Channel listener) {
    listeners.add(listener);
  }

  /** Reads the generation token. On a change the ports close at once, so that clients fail over. */
  public boolean mayAnswer() {
    // Safety rule: token-before-speaking.
    if (!stopped && !replica.tokenUnchanged()) {
      var _ = stop();
    }
    return !stopped;
  }

  /** Whether a finished read may be answered at once. */
  public boolean mayShow(Dependence dependence) {
    return dependence.usn() <= replica.commonUsn() && !dependence.restsOnPassedWrite();
  }

  /** Begins to track which changes a request depends on that the whole site may not show yet. */
  public Dependence dependence(LdapRequest request) {
    return directory.dependence(Objects.requireNonNull(request.readStart));
  }

  /** The sender, or the account that the request's proxied authorization control names. */
  public Caller callerOf(Caller sender, LdapRequest request) throws LDAPException {
    if (!(request.control(RequestControl.PROXIED) instanceof LdapRequest.Given control)) {
      return sender;
    } else if (!control.critical()) {
      throw new LDAPException(
          ResultCode.PROTOCOL_ERROR, "the proxied authorization control must be critical");
    }
    return security.proxied(sender, new String(control.value(), UTF_8));
  }

  public boolean isStopped() {
    return stopped;
  }

  /** Returns the closing of each port. */
  public List<ChannelFuture> stop() {
    stopped = true;
    return closePorts();
  }

  /** Returns the closing of each. */
  public List<ChannelFuture> closePorts() {
    listeners.removeIf(listener -> listener.closeFuture().isDone());
    return listeners.stream().map(Channel::close).toList();
  }
}
