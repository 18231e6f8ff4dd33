package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetView;
import io.revmirror.client.Mirror;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A {@link Mirror} as a {@link TargetMirror}. */
public final class RevmirrorMirror extends RevmirrorClient<Mirror> implements TargetMirror {
  public RevmirrorMirror(Mirror mirror) {
    super(mirror);
  }

  @Override
  public long readView(Consumer<TargetView> reader) {
    try {
      return getClient().read(adaptReader(reader)).revision();
    } catch (UnavailableException refusal) {
      return REFUSED;
    }
  }

  @Override
  public long readFreshRevision() {
    try {
      return getClient().readFresh(adaptReader(_ -> {})).revision();
    } catch (UnavailableException refusal) {
      return REFUSED;
    }
  }

  @Override
  public long getReloadCount() {
    return getClient().getStatistics().reloadCount();
  }

  @Override
  public int getSourceNodeId() {
    return getClient().getStatistics().sourceNodeId();
  }

  /** A second class of callback would deoptimize the read path at the end of a phase. */
  private static Function<View, @Nullable Void> adaptReader(Consumer<TargetView> reader) {
    return view -> {
      reader.accept(new RevmirrorView(view));
      return null;
    };
  }
}
