/** Sampled tracing of transactions through the mirror, the leader and the source of the stream. */
package io.revmirror.client.internal.trace;
