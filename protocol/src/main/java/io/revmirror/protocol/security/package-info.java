/** Mutual TLS, and the identity and role that a certificate carries. */
package io.revmirror.protocol.security;
