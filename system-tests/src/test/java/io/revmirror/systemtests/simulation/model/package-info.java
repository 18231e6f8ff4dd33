/** What clients observed, and a plain-map model of the store that uses no product code. */
package io.revmirror.systemtests.simulation.model;
