/** Utilities that depend on nothing else, so that the API packages may use them. */
package io.revmirror.client.internal.support;
