/** Snapshot transfer to mirrors, nodes and backups. */
package io.revmirror.protocol.transfer;
