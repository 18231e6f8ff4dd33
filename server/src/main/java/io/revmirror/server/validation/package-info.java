/**
 * Decides on the leader what one commit changes, or why it is rejected: limits, read conflicts,
 * guards, index maintenance and backfill steps, all against committed plus pending state.
 */
package io.revmirror.server.validation;
