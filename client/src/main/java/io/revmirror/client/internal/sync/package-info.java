/** Keeps a replica current: the stream, probes, the choice of a source node, and reloads. */
package io.revmirror.client.internal.sync;
