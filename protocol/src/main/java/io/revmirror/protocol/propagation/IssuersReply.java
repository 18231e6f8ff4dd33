package io.revmirror.protocol.propagation;

import io.revmirror.protocol.FixedWidth;
import io.revmirror.protocol.Message;
import java.util.List;

/** Every issuer of an unexpired permit below the requested revision, and possibly others. */
public record IssuersReply(List<Issuer> issuers) implements Message {

  /**
   * A node process whose permits expire within {@code remainingNanos}.
   *
   * @param nonce identifies the process, or is 0 for processes that the leader does not know
   */
  public record Issuer(@FixedWidth long nonce, long remainingNanos) {}
}
