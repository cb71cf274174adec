# A webhook's URL from the environment lost a dollar sign

**Found by.** An independent tester of clients, at a7b1cbc49.

**How it showed.** With `$$` in `TIDEMARK_WEBHOOK`, alerts went to a path with one `$`, and got 404.

**Cause.** The variable was the option's `defaultValue`, in which picocli expands `$`. `TIDEMARK_TOKEN` was read in the same way.

**Fix.** Both are read with `System.getenv`. `TIDEMARK_URL` stays as it is, since no node's address has a `$`.

**Test.** `SecretsInVariablesTest`.

## A second reading

A real webhook got the path with both its dollar signs. `--help` shows neither the address nor the token.
