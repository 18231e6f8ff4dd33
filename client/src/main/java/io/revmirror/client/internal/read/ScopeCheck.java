package io.revmirror.client.internal.read;

import io.revmirror.client.RevmirrorException;
import io.revmirror.client.internal.Failures;
import io.revmirror.engine.model.IndexDefinition;
import io.revmirror.engine.model.KeyRange;
import io.revmirror.engine.model.Keys;
import io.revmirror.engine.model.Scope;
import io.revmirror.protocol.ErrorCode;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Refuses each question whose answer could depend on a row or index outside a {@link Scope} (P13),
 * and counts the refusals. Thread-safe.
 */
public final class ScopeCheck {
  /** Refuses nothing. */
  public static final ScopeCheck UNRESTRICTED = new ScopeCheck(Scope.ALL);

  private final Scope scope;
  private final LongAdder refusalCount = new LongAdder();

  public ScopeCheck(Scope scope) {
    this.scope = scope;
  }

  public Scope getScope() {
    return scope;
  }

  public long getRefusalCount() {
    return refusalCount.sum();
  }

  public void requireKey(byte[] key) {
    if (!scope.containsKey(key)) {
      throw createRefusal("key '" + Keys.toDisplayString(key) + "' is in none");
    }
  }

  public void requireRange(KeyRange range) {
    if (!scope.containsRange(range)) {
      throw createRefusal("range " + range + " is not inside one");
    }
  }

  /** {@code subject} names what is read about the keys with {@code keyPrefix}. */
  public void requirePrefix(String subject, byte[] keyPrefix) {
    if (!scope.containsKey(keyPrefix)) {
      throw createRefusal(
          "cannot read the %s under prefix '%s', which is not inside one"
              .formatted(subject, Keys.toDisplayString(keyPrefix)));
    }
  }

  /** A partial catalog cannot show that an index does not exist, so a null {@code index} fails. */
  public void requireIndex(String indexName, @Nullable IndexDefinition index) {
    if (!scope.isAll() && (index == null || !scope.containsIndex(index.spec()))) {
      throw createRefusal("no index named " + indexName + " lies inside one");
    }
  }

  public void countRefusal() {
    refusalCount.increment();
  }

  private RevmirrorException createRefusal(String problem) {
    countRefusal();
    return Failures.fromCode(
        ErrorCode.OUT_OF_SCOPE, problem + " of this mirror's keyspaces " + scope);
  }
}
