/** The frame format, and the table of all message types. */
package io.revmirror.protocol.wire;
