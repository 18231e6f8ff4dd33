/** Rows, indexes, views, change batches and the snapshot format. */
package io.revmirror.engine;
