/** The etcd v3 gRPC API of a store node. */
package io.revmirror.etcd;
