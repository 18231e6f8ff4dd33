/** A mirror's cache directory: a snapshot and the batches that were applied after it. */
package io.revmirror.client.internal.cache;
