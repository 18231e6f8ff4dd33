/**
 * The change batch: one encoding for the log entry, the replication payload and the stream frame.
 */
package io.revmirror.engine.batch;
