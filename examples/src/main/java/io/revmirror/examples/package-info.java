/** A runnable API server on a mirror. */
package io.revmirror.examples;
