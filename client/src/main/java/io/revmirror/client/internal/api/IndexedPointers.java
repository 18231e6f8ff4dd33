package io.revmirror.client.internal.api;

import io.revmirror.client.Client;
import io.revmirror.protocol.read.IndexedPointer;
import java.util.List;
import java.util.stream.Stream;

/** Reads which JSON members are indexed, also by indexes that a writer's key prefixes hide. */
public final class IndexedPointers {
  private IndexedPointers() {}

  public static List<IndexedPointer> readPointers(Client client) {
    return client
        .read(
            view ->
                Stream.concat(
                        view.listIndexes().stream().flatMap(IndexedPointer::streamPointers),
                        ((DefaultView) view).getSource().listHiddenIndexPointers().stream())
                    .toList())
        .value();
  }
}
