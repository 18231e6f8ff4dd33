package io.revmirror.client;

/**
 * Receives the changes of a {@link Mirror} on its {@linkplain ClientBuilder#executor executor}. A
 * read inside a call sees at least the revision of that call. An exception is logged and ignored.
 */
public interface ChangeListener {

  /** Called for each commit that changed rows. */
  void onCommit(CommitEvent event);

  /**
   * Called instead of {@link #onCommit} for the commits up to {@code revision}: the mirror has
   * loaded a snapshot, or this listener fell more than 32 MiB behind. Rebuild derived state from a
   * read; later calls continue after {@code revision}.
   */
  void onReload(long revision);
}
