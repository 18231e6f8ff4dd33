/** The implementations of the types in {@link io.revmirror.client.admin}. */
package io.revmirror.client.internal.admin;
