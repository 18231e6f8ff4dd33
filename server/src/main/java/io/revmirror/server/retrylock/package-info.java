/** Retry locks on keys and ranges, which serialize the retries of conflicting transactions. */
package io.revmirror.server.retrylock;
