/** The durable Raft log, which is also the history that streams are served from. */
package io.revmirror.server.log;
