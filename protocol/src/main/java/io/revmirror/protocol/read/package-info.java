/**
 * Probes, and reads on server-side views. The client numbers its views per connection. The first
 * request on a view opens it at a revision that a quorum has confirmed.
 */
package io.revmirror.protocol.read;
