/** The runtime that the parts of one client share. Nothing under this package is API. */
package io.revmirror.client.internal;
