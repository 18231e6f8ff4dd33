/** Gets the leader's code loaded and compiled before the node is elected. */
package io.revmirror.server.warmup;
