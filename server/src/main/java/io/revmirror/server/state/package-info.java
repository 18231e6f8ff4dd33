/**
 * What every node derives from the committed log: rows and indexes, client sessions with their
 * commit outcomes, and the window of recent changes that reads are validated against.
 */
package io.revmirror.server.state;
