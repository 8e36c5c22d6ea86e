# An unreadable page without live rows

Chaos seed 610001 changed a byte in a page that, it appears, held only the row versions that an earlier repair had replaced. The scrub found the page and
no damaged row, so there was no mismatch. The cutover was blocked, and `repair`, which the blocker names, did nothing. It now rewrites such a table if
its last pass read every known key. That happens only on request, because the rewrite takes an exclusive lock and discards the page.
