/** Leases on lock ranges, which serialize the retries of conflicting transactions. */
package io.revmirror.server.lease;
