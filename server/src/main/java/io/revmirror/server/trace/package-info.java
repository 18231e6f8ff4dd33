/**
 * Recent timestamps of a node, from which it answers trace requests. They are kept for every commit
 * and batch, so that a request needs no flag and a sampled transaction takes the ordinary path.
 */
package io.revmirror.server.trace;
