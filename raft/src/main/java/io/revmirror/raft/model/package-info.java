/** Values that the consensus core exchanges with its driver and its storage. */
package io.revmirror.raft.model;
