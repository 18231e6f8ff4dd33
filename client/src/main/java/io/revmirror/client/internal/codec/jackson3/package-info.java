/** The only code that refers to Jackson 3, which is an optional dependency. */
package io.revmirror.client.internal.codec.jackson3;
