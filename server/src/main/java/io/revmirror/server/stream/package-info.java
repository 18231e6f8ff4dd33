/** Delivers committed batches to subscribers, from memory or from the log. */
package io.revmirror.server.stream;
