/** Mirror and StoreClient. */
package io.revmirror.client;
