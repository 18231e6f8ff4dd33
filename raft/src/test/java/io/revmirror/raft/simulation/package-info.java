/** A deterministic cluster of consensus cores with simulated disks, network and time. */
package io.revmirror.raft.simulation;
