package io.revmirror.client;

/**
 * Receives the changes of a {@link Mirror} on its {@linkplain ClientBuilder#executor executor}. A
 * read inside a call sees at least the revision of that call. An exception is logged, and followed
 * by {@link #onReload}.
 */
public interface ChangeListener {

  /** Called for each commit that changed rows. */
  void onCommit(CommitEvent event);

  /**
   * Called instead of {@link #onCommit} for the commits up to {@code revision}: this is the
   * listener's first call, the mirror has loaded a snapshot, or this listener fell more than 32 MiB
   * behind, threw or could not decode a row. Rebuild derived state from a read; later calls
   * continue after {@code revision}. If this method throws, it is called again every second.
   */
  void onReload(long revision);
}
