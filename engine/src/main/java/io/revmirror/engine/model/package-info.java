/** Value types of the data model: rows, key ranges, transaction ids and index definitions. */
package io.revmirror.engine.model;
