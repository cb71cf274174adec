# `get Café` failed without a locale

**How it showed.** With `LC_ALL=C`, or with no locale as under cron or in a container, `tidemark get Café` said that the key had U+FFFD. Errors also showed such keys with question marks.

**Found by.** Sending keys of all kinds through a real cluster, and reading them back in each locale.

**Cause.** Java decodes its arguments by the locale, whatever its flags say.

**Fix.** The launcher turns a locale that knows only ASCII into `C.UTF-8`.
