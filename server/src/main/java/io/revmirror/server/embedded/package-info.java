/** Runs store nodes inside the calling process, for tests. */
package io.revmirror.server.embedded;
