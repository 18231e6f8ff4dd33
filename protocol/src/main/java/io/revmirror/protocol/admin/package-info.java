/** Cluster status and administration. */
package io.revmirror.protocol.admin;
