/** The guided demonstration. */
package io.revmirror.cli.demo;
