/** The byte-level read interfaces that a mirror and a store client both implement. */
package io.revmirror.client.internal.read;
