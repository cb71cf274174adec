# `audit --url` could report false damage, or never end, after an accepted loss

Windows that are not compared only have their checksums checked. A block covers the idle windows before its record, but a node serves attachments under the record's own position.
Asked for them at an idle window, the reader found none, noted damage, and tried the next window. With an incomplete time from the beginning on, that never ended.

It now asks at the record's position. `ImportTest` met it, in the first audit over HTTP of a cluster with incomplete windows.
