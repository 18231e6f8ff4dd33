/** Cluster administration. Start with {@link io.revmirror.client.admin.AdminClient}. */
package io.revmirror.client.admin;
