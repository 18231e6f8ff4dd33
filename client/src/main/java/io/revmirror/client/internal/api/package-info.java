/** The implementations of the types in {@link io.revmirror.client}. */
package io.revmirror.client.internal.api;
