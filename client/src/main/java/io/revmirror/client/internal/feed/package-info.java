/** The change feed: whole commits with their previous rows, from the nodes or from a backup. */
package io.revmirror.client.internal.feed;
