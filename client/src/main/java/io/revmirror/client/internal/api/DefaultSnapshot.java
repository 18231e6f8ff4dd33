package io.revmirror.client.internal.api;

import io.revmirror.client.Snapshot;
import io.revmirror.client.internal.read.SourceView;

/** A view that the application closes. */
final class DefaultSnapshot extends DefaultView implements Snapshot {
  private final SourceView sourceView;

  DefaultSnapshot(SourceView sourceView) {
    super(sourceView);
    this.sourceView = sourceView;
  }

  @Override
  public void close() {
    sourceView.close();
  }
}
