/** Groups the leader's accepted commits into log entries, and defers replies until they commit. */
package io.revmirror.server.batch;
