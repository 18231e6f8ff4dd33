/** The commands that stream rows in and out: {@code import}, {@code export} and {@code watch}. */
package io.revmirror.cli.transfer;
