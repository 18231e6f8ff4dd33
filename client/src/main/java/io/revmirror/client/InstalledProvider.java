package io.revmirror.client;

import io.revmirror.client.internal.support.Services;

/** The provider in the library's own jar. */
final class InstalledProvider {
  static final ClientProvider INSTANCE = Services.loadService(ClientProvider.class);

  private InstalledProvider() {}
}
