/** The messages of a snapshot transfer. */
package io.revmirror.protocol.snapshot;
