package io.revmirror.server.service;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.revmirror.engine.model.IndexSpec;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.PrefixEntry;
import io.revmirror.protocol.ErrorCode;
import io.revmirror.protocol.Failure;
import io.revmirror.protocol.Message;
import io.revmirror.protocol.admin.AdminRequest;
import io.revmirror.protocol.admin.LogHistoryRequest;
import io.revmirror.protocol.admin.RecoveryStatusRequest;
import io.revmirror.protocol.admin.SafeToStopRequest;
import io.revmirror.protocol.admin.StatusRequest;
import io.revmirror.protocol.commit.CommitRequest;
import io.revmirror.protocol.commit.Write;
import io.revmirror.protocol.runtime.Connection;
import io.revmirror.protocol.runtime.EventLoop;
import io.revmirror.protocol.security.Identity;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs denied requests and administrative requests. Thread-safe. Denials are limited for each
 * identity, so one client can neither fill the disk nor hide those of another.
 */
public final class AuditLog {
  static final int MAX_DENIALS_PER_WINDOW = 10;
  static final long WINDOW_NANOS = SECONDS.toNanos(60);

  /** Further identities share one limit. */
  private static final int MAX_IDENTITY_COUNT = 1000;

  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);

  private final Consumer<String> denialLogger;
  private final Consumer<Runnable> windowEndScheduler;
  private final Map<String, Long> denialCountsByName = new TreeMap<>();

  AuditLog(EventLoop loop) {
    this(LOGGER::warn, task -> loop.execute(() -> loop.schedule(WINDOW_NANOS, task)));
  }

  AuditLog(Consumer<String> denialLogger, Consumer<Runnable> windowEndScheduler) {
    this.denialLogger = denialLogger;
    this.windowEndScheduler = windowEndScheduler;
  }

  public synchronized void logDenial(
      Identity identity, @Nullable Object address, String description) {
    if (denialCountsByName.isEmpty()) {
      windowEndScheduler.accept(this::endWindow);
    }
    boolean hasOwnLimit =
        denialCountsByName.size() < MAX_IDENTITY_COUNT
            || denialCountsByName.containsKey(identity.name());
    long denialCount = denialCountsByName.merge(hasOwnLimit ? identity.name() : "*", 1L, Long::sum);
    if (denialCount <= MAX_DENIALS_PER_WINDOW) {
      denialLogger.accept("Denied a request of " + describeRequest(identity, address, description));
    }
  }

  public void logAction(Identity identity, @Nullable Object address, String description) {
    LOGGER.info("Administrative request of {}", describeRequest(identity, address, description));
  }

  /** Logs {@code reply} if it is a denial. */
  void logReply(Connection connection, Message reply) {
    if (reply instanceof Failure failure
        && (failure.code() == ErrorCode.PERMISSION_DENIED
            || failure.code() == ErrorCode.UNAUTHENTICATED)) {
      logDenial(connection.getIdentity(), connection.getRemoteEndpoint(), failure.message());
    }
  }

  /** Logs an authorized {@code request} if it is administrative. */
  void logRequest(Connection connection, Message request) {
    String description = null;
    if (request instanceof CommitRequest commit) {
      description =
          commit.writes().size() == 1 ? describeIndexChange(commit.writes().getFirst()) : null;
    } else if (request instanceof AdminRequest
        && !(request instanceof StatusRequest
            || request instanceof RecoveryStatusRequest
            || request instanceof LogHistoryRequest
            || request instanceof SafeToStopRequest)) {
      description = request.toString();
    }
    if (description != null) {
      logAction(connection.getIdentity(), connection.getRemoteEndpoint(), description);
    }
  }

  private static @Nullable String describeIndexChange(Write write) {
    if (write instanceof Write.CreateIndex(IndexSpec spec)) {
      return "create index " + spec.name();
    }
    if (write instanceof Write.PutPrefixEntry(PrefixEntry entry)) {
      return "put prefix entry " + entry;
    }
    return write instanceof Write.DropIndex(String name) ? "drop index " + name : null;
  }

  private synchronized void endWindow() {
    denialCountsByName.forEach(
        (name, count) -> {
          if (count > MAX_DENIALS_PER_WINDOW) {
            denialLogger.accept(
                "Denied %d more requests of '%s' in the last minute"
                    .formatted(count - MAX_DENIALS_PER_WINDOW, escapeText(name)));
          }
        });
    denialCountsByName.clear();
  }

  private static String describeRequest(
      Identity identity, @Nullable Object address, String description) {
    return "'%s' (%s) from %s: %s"
        .formatted(escapeText(identity.name()), identity.role(), address, escapeText(description));
  }

  private static String escapeText(String text) {
    return Keys.toDisplayString(Keys.fromString(text));
  }
}
