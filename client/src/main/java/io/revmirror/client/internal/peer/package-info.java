/** Serves the snapshot chunks that a mirror has downloaded to other mirrors. */
package io.revmirror.client.internal.peer;
