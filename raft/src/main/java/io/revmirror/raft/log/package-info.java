/** The core's in-memory view of the log. Internal to the raft module. */
package io.revmirror.raft.log;
