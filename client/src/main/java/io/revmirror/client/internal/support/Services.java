package io.revmirror.client.internal.support;

import java.util.ServiceLoader;

/** Finds implementations in the library's own class loader, whatever the calling thread's is. */
public final class Services {
  private Services() {}

  public static <S> S loadService(Class<S> type) {
    Services.class.getModule().addUses(type); // The type may belong to the tools' module.
    return ServiceLoader.load(type, type.getClassLoader())
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "the resource META-INF/services/"
                        + type.getName()
                        + " of Revmirror is missing"));
  }
}
