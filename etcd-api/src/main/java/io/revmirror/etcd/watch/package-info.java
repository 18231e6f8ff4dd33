/** etcd's Watch service, on the change feed that also serves mirrors. */
package io.revmirror.etcd.watch;
