/** What goes wrong, where and when. */
package io.tidemark.simulator.fault;
