package io.revmirror.client.internal.codec;

import java.io.IOException;

/** A partial mirror cannot tell whether an index outside its keyspaces makes a row invalid. */
public final class UnverifiableRowException extends IOException {
  private static final long serialVersionUID = 1L;

  UnverifiableRowException() {
    super(
        "the row is not stored as its class encodes it, and an index that extends beyond this"
            + " mirror's keyspaces covers it, so a query of that index may miss it; store each"
            + " member as the class writes it, declare an optional member with a boxed type and"
            + " without a default value, or read through a StoreClient");
  }
}
