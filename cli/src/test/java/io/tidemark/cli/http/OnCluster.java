package io.tidemark.cli.http;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks tests that use {@link Clusters}. The timeout only ends one that would hang. */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(Clusters.class)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@interface OnCluster {}
