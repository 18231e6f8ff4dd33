/** Checkpoints: writing them, serving them under a budget and installing them from other nodes. */
package io.revmirror.server.snapshot;
