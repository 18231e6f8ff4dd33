/** A mirror's copy of the data, and the rules under which it may be read. */
package io.revmirror.client.internal.replica;
