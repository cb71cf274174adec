package io.tidemark.server.http;

import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** Marks tests that use {@link SharedClusters}. The timeout only ends one that would hang. */
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(SharedClusters.class)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
public @interface OnCluster {}
