/**
 * etcd's KV service. Every request runs as a transaction: on a view, or in the leader's commit
 * pipeline.
 */
package io.revmirror.etcd.kv;
