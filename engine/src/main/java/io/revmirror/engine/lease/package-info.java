/** The etcd leases that nodes and backups derive from change batches. Mirrors ignore them. */
package io.revmirror.engine.lease;
