/** A node's data directory: its lock, its small state files and paced background I/O. */
package io.revmirror.server.disk;
