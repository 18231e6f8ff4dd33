/** The deterministic consensus core. */
package io.revmirror.raft;
