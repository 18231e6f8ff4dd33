/** Commands that read and write rows and indexes. */
package io.revmirror.cli.data;
