/** The ordered stream of committed change batches. */
package io.revmirror.protocol.stream;
