/** {@code tidemark demo}: a throwaway cluster, made-up load, faults by keyboard, and an audit. */
package io.tidemark.cli.demo;
