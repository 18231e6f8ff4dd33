/**
 * Checks values against JSON Schemas, in bounded time and stack. See journal/schema-validation.md.
 */
package io.revmirror.server.schema;
