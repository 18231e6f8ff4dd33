/**
 * The Java API of Revmirror.
 *
 * <p>Start with {@link io.revmirror.client.Mirror}, which reads from a copy of the store in this
 * process, or {@link io.revmirror.client.StoreClient}, which reads from the store nodes. Both offer
 * the operations of {@link io.revmirror.client.Client}. The {@code internal} packages are not API.
 */
package io.revmirror.client;
