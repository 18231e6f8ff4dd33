/** Decodes JSON into records without Jackson, wherever Jackson's result is known to be equal. */
package io.revmirror.client.internal.codec.decoder;
