/** Reads on views that store nodes hold, for clients without a mirror. */
package io.revmirror.client.internal.remote;
