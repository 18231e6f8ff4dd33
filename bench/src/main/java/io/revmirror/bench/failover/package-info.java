/** The main job while a store node is killed, paused, cut off or restarted. */
package io.revmirror.bench.failover;
