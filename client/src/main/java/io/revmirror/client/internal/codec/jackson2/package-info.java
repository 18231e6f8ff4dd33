/** The only code that refers to the Jackson 2 of the application. */
package io.revmirror.client.internal.codec.jackson2;
