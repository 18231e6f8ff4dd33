/** Runs transaction bodies: read sets, buffered writes and reruns. */
package io.revmirror.client.internal.transaction;
