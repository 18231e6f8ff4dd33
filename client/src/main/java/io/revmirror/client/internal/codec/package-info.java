/** The built-in value codecs of tables. */
package io.revmirror.client.internal.codec;
