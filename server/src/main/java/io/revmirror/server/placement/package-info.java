/**
 * Decides from measured delays which nodes should not lead. These classes have no clock or I/O, and
 * affect only latency, never safety. See journal/slow-leader.md.
 */
package io.revmirror.server.placement;
