/** The entry point to a node's storage: formatting, recovery, retention and configuration. */
package io.revmirror.server.storage;
