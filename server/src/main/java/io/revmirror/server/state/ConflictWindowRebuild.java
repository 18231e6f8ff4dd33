package io.revmirror.server.state;

import io.revmirror.engine.batch.ChangeBatch;
import io.revmirror.engine.model.IndexCatalog;
import io.revmirror.server.stream.History;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the history that precedes a checkpoint into a conflict window, on a worker thread. */
final class ConflictWindowRebuild {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConflictWindowRebuild.class);

  /** The window bytes of a typical commit, which set how many revisions are worth reading. */
  private static final int BYTES_PER_REVISION = 200;

  private final long capacityBytes;
  private final IndexCatalog catalog;
  private final long endRevision;
  private @Nullable ConflictWindow window;
  private long recordedRevision;

  ConflictWindowRebuild(long capacityBytes, IndexCatalog catalog, long endRevision) {
    this.capacityBytes = capacityBytes;
    this.catalog = catalog;
    this.endRevision = endRevision;
  }

  /** Passes the window to {@code onRebuilt}, unless the history stops before the end revision. */
  void start(History history, Consumer<ConflictWindow> onRebuilt) {
    long startRevision = Math.max(1, endRevision - capacityBytes / BYTES_PER_REVISION);
    var _ =
        history
            .scan(startRevision, endRevision, this::recordBatch)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    LOGGER.warn("Cannot read the history before revision {}", endRevision, error);
                  } else if (window != null && recordedRevision == endRevision) {
                    onRebuilt.accept(window);
                  }
                });
  }

  private boolean recordBatch(ChangeBatch batch) {
    if (batch.skipsRevisions()) {
      window = new ConflictWindow(capacityBytes, batch.getRevision());
    } else if (window == null || batch.getBaseRevision() != recordedRevision) {
      window = new ConflictWindow(capacityBytes, batch.getBaseRevision());
    }
    window.recordBatch(batch, catalog);
    recordedRevision = batch.getRevision();
    return true;
  }
}
