/** Commands that inspect and operate a cluster. */
package io.revmirror.cli.admin;
