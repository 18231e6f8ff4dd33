/** Requests and replies over an outbound connection. */
package io.revmirror.protocol.rpc;
