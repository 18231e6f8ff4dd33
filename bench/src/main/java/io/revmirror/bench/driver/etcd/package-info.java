/**
 * etcd as the peer system, used as an application would have to use it for the same guarantees.
 *
 * <p>Each mirror follows one watch of the whole key space and indexes the rows on its heap. A
 * commit is one Txn that compares the mod revision of everything it read. A range comparison cannot
 * detect a deleted member, so each index entry has one index key, which is written in every Txn
 * that adds or removes a member and is compared by every Txn that read the entry.
 */
package io.revmirror.bench.driver.etcd;
