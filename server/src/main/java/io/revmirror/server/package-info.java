/** The store node. */
package io.revmirror.server;
