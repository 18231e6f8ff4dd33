/** Wire messages, framing and TLS. */
package io.revmirror.protocol;
