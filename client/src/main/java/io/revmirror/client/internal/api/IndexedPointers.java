package io.revmirror.client.internal.api;

import io.revmirror.client.Client;
import io.revmirror.protocol.read.IndexedPointer;
import java.util.List;
import java.util.stream.Stream;

/** Reads which JSON members are indexed, also by indexes that a writer's key prefixes hide. */
public final class IndexedPointers {
  private IndexedPointers() {}

  /** The pointers of hidden indexes are truncated to the normalized {@code memberNames}. */
  public static List<IndexedPointer> readPointers(Client client, List<String> memberNames) {
    return client
        .read(
            view ->
                Stream.concat(
                        ((DefaultView) view)
                            .getSource().listHiddenIndexPointers(memberNames).stream(),
                        view.listIndexes().stream().flatMap(IndexedPointer::streamPointers))
                    .toList())
        .value();
  }
}
