/** Creation of a certificate authority and of the certificates that it signs. */
package io.revmirror.cli.certs;
