package io.revmirror.protocol.commit;

import io.revmirror.protocol.Message;

/**
 * The final outcome of a transaction id.
 *
 * @param revision 0 if it did not commit
 */
public record Resolved(boolean committed, long revision) implements Message {}
