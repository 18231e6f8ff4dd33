package io.revmirror.client.internal.api;

import io.revmirror.client.Client;
import io.revmirror.client.CommitResult;
import io.revmirror.client.TransactionOptions;
import io.revmirror.client.View;
import io.revmirror.engine.model.PrefixCatalog;
import io.revmirror.engine.model.PrefixEntry;
import org.jspecify.annotations.Nullable;

/** Reads and writes the entries of the prefix catalog. */
final class PrefixEntries {
  private PrefixEntries() {}

  /** Commits the request for {@code entry}, which needs the admin role. */
  static CommitResult<@Nullable Void> putEntry(
      Client client, TransactionOptions options, PrefixEntry entry) {
    return client.write(
        options, transaction -> ((DefaultTransaction) transaction).putPrefixEntry(entry));
  }

  /** The result shares its arrays with the source of {@code view}. */
  static PrefixCatalog readCatalog(View view) {
    return ((DefaultView) view).getSource().getPrefixCatalog();
  }
}
