/** The leader's flow control: the order and the rate at which operations run. */
package io.revmirror.server.scheduler;
