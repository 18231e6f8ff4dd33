package io.revmirror.server.consensus;

import io.revmirror.protocol.Endpoint;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Selects the endpoint at which this node reaches one peer. It follows a peer that has moved since
 * this node read its configuration, once a dial has reached that peer at its announced endpoint.
 */
final class PeerEndpoint {
  /** How long an endpoint that has never answered may be a proxy that will return. */
  private static final long FIRST_ANSWER_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private @Nullable Endpoint configured;

  /** What the peer announced when it answered at {@code configured}, which may be a proxy. */
  private @Nullable Endpoint announcedAtConfigured;

  private @Nullable Endpoint announced;
  private @Nullable Endpoint current;
  private @Nullable Endpoint lastDialed;
  private boolean isAlternativeDue;
  private OptionalLong connectedSinceNanos = OptionalLong.empty();

  /** Sets the endpoint from the configuration or the log, or null to stop dialing. */
  void setConfigured(@Nullable Endpoint endpoint) {
    if (!Objects.equals(configured, endpoint)) {
      configured = endpoint;
      current = endpoint;
      announcedAtConfigured = null;
      lastDialed = null;
    }
  }

  /** Records that the peer has once announced the configured endpoint, which is thus no proxy. */
  void markConfiguredAsOwn() {
    announcedAtConfigured = configured;
  }

  @Nullable Endpoint getCurrent() {
    return current;
  }

  @Nullable Endpoint getAnnounced() {
    return announced;
  }

  /** Alternates with the announced endpoint while dials fail although the peer is connected. */
  Endpoint selectForDial(boolean isPeerConnected, long nowNanos) {
    long sinceNanos = connectedSinceNanos.orElse(nowNanos);
    connectedSinceNanos = isPeerConnected ? OptionalLong.of(sinceNanos) : OptionalLong.empty();
    boolean mayHaveMoved =
        isPeerConnected
            && (announcedAtConfigured != null
                || nowNanos - sinceNanos >= FIRST_ANSWER_TIMEOUT_NANOS);
    Endpoint alternative =
        Objects.equals(announced, announcedAtConfigured) ? configured : announced;
    lastDialed = Objects.requireNonNull(mayHaveMoved && isAlternativeDue ? alternative : current);
    isAlternativeDue = mayHaveMoved && !isAlternativeDue;
    return lastDialed;
  }

  void recordConnection(Endpoint announcedEndpoint, boolean isDialed) {
    announced = announcedEndpoint;
    if (isDialed && lastDialed != null) {
      current = lastDialed;
      isAlternativeDue = false;
      // An endpoint that the peer has announced as its own is no proxy, whatever it announces
      // later.
      if (lastDialed.equals(configured) && !lastDialed.equals(announcedAtConfigured)) {
        announcedAtConfigured = announcedEndpoint;
      }
    }
  }
}
