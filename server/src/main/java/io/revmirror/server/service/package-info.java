/**
 * Serves connections on the client loops: the handshake, access control, request dispatch and
 * server-side views. {@link io.revmirror.server.service.StoreService} offers the same to protocol
 * adapters.
 */
package io.revmirror.server.service;
