/** What all etcd services share: the caller's identity, error mapping and message conversion. */
package io.revmirror.etcd.call;
