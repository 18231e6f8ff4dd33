/** The Micrometer binding. Applications that use it supply {@code micrometer-core} themselves. */
package io.revmirror.client.metrics;
