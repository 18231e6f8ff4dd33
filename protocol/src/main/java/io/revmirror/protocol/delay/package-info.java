/** The measurement of round trips, for source choice, leader placement and snapshot pacing. */
package io.revmirror.protocol.delay;
