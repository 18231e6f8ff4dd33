package io.revmirror.bench.driver.revmirror;

import io.revmirror.bench.driver.TargetMirror;
import io.revmirror.bench.driver.TargetView;
import io.revmirror.client.Mirror;
import io.revmirror.client.UnavailableException;
import io.revmirror.client.View;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Mirror} as a {@link TargetMirror}. */
public final class RevmirrorMirror extends RevmirrorClient<Mirror> implements TargetMirror {
  public RevmirrorMirror(Mirror mirror) {
    super(mirror);
  }

  @Override
  public long readView(Consumer<TargetView> reader) {
    try {
      return getClient()
          .<@Nullable Void>read(
              view -> {
                reader.accept(new RevmirrorView(view));
                return null;
              })
          .revision();
    } catch (UnavailableException refusal) {
      return REFUSED;
    }
  }

  @Override
  public long readFreshRevision() {
    try {
      return getClient().readFresh(View::getRevision).revision();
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
}
