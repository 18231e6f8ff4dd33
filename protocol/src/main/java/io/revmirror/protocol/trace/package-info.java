/** The messages with which a mirror asks nodes where a sampled transaction spent its time. */
package io.revmirror.protocol.trace;
