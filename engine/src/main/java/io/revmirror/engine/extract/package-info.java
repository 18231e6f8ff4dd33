/**
 * Interpretation of row contents: index key extraction and JSON increments. The leader uses it to
 * derive changes, and a transaction uses it to read its own writes.
 */
package io.revmirror.engine.extract;
