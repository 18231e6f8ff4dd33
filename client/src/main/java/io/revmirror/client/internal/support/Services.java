package io.revmirror.client.internal.support;

import java.util.Optional;
import java.util.ServiceLoader;

/** Finds implementations in the library's own class loader, whatever the calling thread's is. */
public final class Services {
  private Services() {}

  public static <S> Optional<S> findService(Class<S> type) {
    Services.class.getModule().addUses(type); // The type may belong to the tools' module.
    return ServiceLoader.load(type, type.getClassLoader()).findFirst();
  }

  public static <S> S loadService(Class<S> type) {
    return findService(type)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the resource META-INF/services/"
                        + type.getName()
                        + " of Revmirror is missing"));
  }
}
