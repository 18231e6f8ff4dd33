/** The leader's client sessions, and the resolution of transaction ids. */
package io.revmirror.server.session;
