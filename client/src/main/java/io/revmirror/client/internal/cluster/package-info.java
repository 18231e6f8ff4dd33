/** Connections to the store nodes: discovery, the current leader, and the choice of a node. */
package io.revmirror.client.internal.cluster;
